"""Current metadata disks that return one at a time, while a third member is vacated."""

import os
import signal
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.disk_copies import copy_disks
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until

VACANCY_SECONDS = 25
VOTER_NAMES = ["metadata-0", "metadata-1"]


@pytest.mark.parametrize("stages", [
    pytest.param([VOTER_NAMES], id="at_once"),
    pytest.param([VOTER_NAMES[:1], VOTER_NAMES[1:]], id="one_at_a_time")])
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
        can_read(uri, 6)  # Gives a leader on an old disk the time to overwrite the returned one.

    wait_until(lambda: can_read(uri, 6), "the current disks serve the volume")
    assert Client(uri).read(0, BLOCK_SIZE) == b"b" * BLOCK_SIZE
