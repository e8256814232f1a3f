"""Current metadata disks that return one at a time, while a third member is vacated."""

import os
import signal
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.disk_copies import copy_disks
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until

VACANCY_SECONDS = 25
VOTER_NAMES = ["metadata-0", "metadata-1"]


@pytest.mark.parametrize("stages", [
    pytest.param([VOTER_NAMES], id="at_once"),
    pytest.param([VOTER_NAMES[:1], VOTER_NAMES[1:]], id="one_at_a_time", marks=expect_failure(
        "an unconfirmed leader overwrites each returned disk that it needs for a quorum"))])
def test_returned_disks_keep_the_last_write(start_cluster, stages):
    cluster = start_cluster(**SMALL_CLUSTER)
    disk_paths = {name: cluster.directory / name / "disk" for name in VOTER_NAMES}
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    client.write(0, b"a" * BLOCK_SIZE)
    cluster.kill_nodes("metadata-2")
    time.sleep(VACANCY_SECONDS)
    copy_disks(cluster, VOTER_NAMES)

    # The power loss follows the write at once, so no disk stores its commit index.
    nodes = cluster.get_nodes()
    client.write(0, b"b" * BLOCK_SIZE)
    for name in [*VOTER_NAMES, "gateway-0"]:
        os.kill(nodes[name]["pid"], signal.SIGKILL)
    wait_until(lambda: {*VOTER_NAMES, "gateway-0"} <= set(cluster.get_stopped_node_names()),
               "the nodes exit")
    for path in disk_paths.values():
        path.rename(path.with_suffix(".current"))
        path.with_suffix(".old").rename(path)
    cluster.start_nodes(*VOTER_NAMES, "gateway-0")
    assert not can_read(uri, 4), "the old disks serve the volume"

    for names in stages:
        cluster.kill_nodes(*VOTER_NAMES)
        for name in names:
            disk_paths[name].with_suffix(".current").rename(disk_paths[name])
        cluster.start_nodes(*VOTER_NAMES)
        is_readable = can_read(uri, 6)

    if not is_readable:
        cluster.run("metadata", "force-quorum", "--yes")
        uri = cluster.attach("vm", "--force")
    check_promise(Client(uri).read(0, BLOCK_SIZE) == b"b" * BLOCK_SIZE,
                  "both current disks have returned, but the acknowledged write is lost")
