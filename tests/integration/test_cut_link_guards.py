"""The status and the guards while a gateway cannot reach a storage node."""

import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_status_reports_a_storage_node_that_no_gateway_reaches(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    client = Client(cluster.create_attached_volume("vm", MIB))
    cluster.wait_until_healthy()

    def is_reported():
        client.write(0, b"data")
        return cluster.get_status()["health"] != "ok"

    with drop_packets(cluster, ["gateway-0", "worker-0"], ["storage-0"]):
        wait_until(is_reported, "health is not ok")


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.parametrize("names", [["storage-0"], ["gateway-0", "storage-0"]])
def test_reboot_does_not_hide_a_cut_link(start_cluster, names):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    cluster.create_attached_volume("vm", MIB)

    def is_stop_approved():
        return not cluster.run("node", "safe-to-stop", "storage-1", expected_status=None).returncode

    wait_until(is_stop_approved, "the links are tested")
    with drop_packets(cluster, ["gateway-0"], ["storage-0"]):
        wait_until(lambda: "storage node is unreachable" in cluster.read_logs()["gateway-0"],
                   "the gateway detects the cut")
        cluster.kill_nodes(*names)
        time.sleep(12)
        for name in names:
            cluster.start_nodes(name)
            cluster.run("node", "wait", name)
        assert not is_stop_approved(), "the stop would leave the gateway 10 hosts"
