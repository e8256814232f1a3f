"""A recovery of the cluster group from a backup that predates a shard."""

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until
from test_second_recovery import run_shard_nodes


def test_running_shard_is_found_without_a_cluster_group(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    command = ["metadata", "force-quorum", "--backup", backup_path]
    cluster.run("volume", "create", "first", "--size", MIB)
    cluster.run("metadata", "backup", backup_path)
    with run_shard_nodes(cluster):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 6, "the nodes register")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        cluster.run("volume", "create", "vm", "--size", MIB, "--for-gateway", "gateway-1")
        uri = cluster.attach("vm")
        Client(uri).write(0, b"later")
        cluster.kill_nodes("metadata-2")
        (cluster.directory / "metadata-2/disk").unlink()
        restart_on_blank_disks(cluster, "metadata-0", "metadata-1")

        plan = cluster.run_json(*command, "--yes")

        assert [group["id"] for group in plan["groups"]] == [0, 1]
        assert Client(uri).read(0, 5) == b"later"
