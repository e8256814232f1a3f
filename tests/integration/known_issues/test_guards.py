"""Guards that approve an unsafe change."""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise_within, expect_failure
from harness.scenarios import SMALL_CLUSTER


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("only the metadata nodes test whether a storage node is reachable")
def test_status_reports_a_storage_node_that_no_gateway_reaches(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    client = Client(cluster.create_attached_volume("vm", MIB))
    cluster.wait_until_healthy()

    def is_reported():
        client.write(0, b"data")
        return cluster.get_status()["health"] != "ok"

    with drop_packets(cluster, ["gateway-0", "worker-0"], ["storage-0"]):
        check_promise_within(30, is_reported, "health is ok")
