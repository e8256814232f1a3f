"""Writes beside over 3 interim disks, if the link to another host resets every transfer."""

from collections.abc import Callable

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks, try_write

INTERIM_NAMES = [f"storage-{index}" for index in range(4)]
MAX_PACKET_SIZE = 1500
WRITE_TIMEOUT_SECONDS = 15


def write_beside_interim_disks(start_cluster: Callable[..., Cluster], max_packet_size: int) -> str:
    """Returns the outcome of a write while one link resets packets over `max_packet_size`."""
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    for name in INTERIM_NAMES:
        restart_on_blank_disks(cluster, name)
        cluster.run("node", "wait", name)
    cluster.restart_gateways()  # The gateway's view then has the interim disks.
    client = Client(cluster.create_attached_volume("vm", MIB))
    nodes = cluster.get_nodes()

    with drop_matching_packets(
            f"ip saddr {nodes['gateway-0']['host']} ip daddr {nodes['storage-11']['host']} "
            f"ip length > {max_packet_size} ip protocol tcp", verdict="reject with tcp reset"):
        return try_write(client, WRITE_TIMEOUT_SECONDS, length=MIB)


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_writes_avoid_a_node_whose_puts_fail(start_cluster):
    outcome = write_beside_interim_disks(start_cluster, MAX_PACKET_SIZE)

    assert outcome == "ok", f"with 11 reachable hosts, the write's outcome is {outcome}"
