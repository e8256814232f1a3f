"""A path from storage nodes to a gateway that drops large packets only in that direction."""

import pytest

from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.load import create_populated_volume
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until

NAMES = [f"storage-{index}" for index in range(5)]


@pytest.mark.skipif(not CAN_PARTITION, reason="nftables needs root")
def test_status_names_nodes_whose_large_packets_are_dropped(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    volume = create_populated_volume(cluster, size="8M")
    cluster.restart_gateways()
    cluster.wait_until_healthy()
    nodes = cluster.get_nodes()
    sources = ", ".join(nodes[name]["host"] for name in NAMES)
    destination = nodes["gateway-0"]["host"]

    with drop_matching_packets(
            f"ip saddr {{ {sources} }} ip daddr {destination} meta length > 4000"):
        assert not can_read(volume.uri, 10, 8 * MIB)
        wait_until(lambda: "do not answer gateway-0" in str(cluster.get_status()["problems"]),
                   "status names the links")
    volume.verify()
