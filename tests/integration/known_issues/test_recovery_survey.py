"""A recovery from a backup that cannot tell a lost shard from a running one."""

import time

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks


@expect_failure("a lost shard looks like one whose nodes know no running node")
def test_lost_shard_and_dead_host_do_not_block_a_restore(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    backup_path = cluster.directory / "metadata.backup"
    Client(cluster.create_attached_volume("vm", MIB)).write(0, b"first")
    cluster.run("metadata", "backup", backup_path)
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    time.sleep(2)  # The storage nodes learn the position of the new shard.
    cluster.kill_nodes("metadata-2")
    restart_on_blank_disks(cluster, "metadata-0", "metadata-1")

    result = cluster.run("metadata", "restore", backup_path, "--yes", expected_status=None)

    check_promise(result.returncode == 0, result.stderr)
    assert Client(cluster.attach("vm")).read(0, 5) == b"first"
