"""A storage node whose heartbeats arrive, but which its peers cannot use."""

import pytest

from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_listeners import RPC_PORT


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.parametrize("condition", [f"ip daddr {{}} tcp dport {RPC_PORT}",
                                       "ip daddr {} meta length > 4000",
                                       "ip saddr {} meta length > 4000"])
def test_node_counts_as_down_while_packets_are_dropped(start_cluster, condition):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    cluster.wait_until_healthy()

    with drop_matching_packets(condition.format(cluster.get_nodes()["storage-0"]["host"])):
        wait_until(lambda: "self-test failed" in cluster.read_logs()["storage-0"], "it is detected")
        wait_until(lambda: "storage-0" in str(cluster.get_status()["problems"]), "status names it")
        cluster.run("node", "safe-to-stop", "storage-1", expected_status=1)

    cluster.wait_until_healthy()
