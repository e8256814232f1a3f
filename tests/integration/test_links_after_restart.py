"""`safe-to-stop` just after the restart of a storage node that a running gateway cannot reach."""

import pytest

from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.parametrize("waits_until_down", [False, True])
def test_stop_waits_for_the_link_to_a_restarted_node(start_cluster, waits_until_down):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    cluster.create_attached_volume("vm", MIB)
    cluster.run("node", "safe-to-stop", "storage-0", "--wait")
    cluster.kill_nodes("storage-0")
    if waits_until_down:
        wait_until(lambda: "storage node is down" in "".join(cluster.read_logs().values()),
                   "the leader reports storage-0 as down")

    with drop_packets(cluster, ["gateway-0"], ["storage-0"]):
        cluster.start_nodes("storage-0")
        cluster.run("node", "wait", "storage-0")
        result = cluster.run("node", "safe-to-stop", "storage-1", expected_status=None)

    assert result.returncode != 0, "the stop would leave the gateway 10 hosts"
    cluster.run("node", "safe-to-stop", "storage-1", "--wait")
