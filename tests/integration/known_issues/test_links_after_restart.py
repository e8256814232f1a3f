"""`safe-to-stop` just after the restart of a storage node that a running gateway cannot reach."""

import pytest

from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("only a gateway's own start makes the guards wait for its link tests")
def test_stop_waits_for_the_link_to_a_restarted_node(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    cluster.create_attached_volume("vm", MIB)
    cluster.run("node", "safe-to-stop", "storage-0", "--wait")
    cluster.kill_nodes("storage-0")

    with drop_packets(cluster, ["gateway-0"], ["storage-0"]):
        cluster.start_nodes("storage-0")
        cluster.run("node", "wait", "storage-0")
        result = cluster.run("node", "safe-to-stop", "storage-1", expected_status=None)

    check_promise(result.returncode != 0, "the stop would leave the gateway 10 hosts")
