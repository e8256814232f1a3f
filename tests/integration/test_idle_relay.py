"""A relay without a guest, while the gateway of a direct reader is paused."""

import time

import nbd

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB, Cluster
from harness.relay import attach_for_qemu
from harness.scenarios import SMALL_CLUSTER
from promises import faults

PAUSE_SECONDS = 12  # A new relay sends its first revocation query after 5 s.


def is_reader_connected_after_pause(cluster: Cluster, reader: Client, gateway: str) -> bool:
    """Starts a relay without a guest before it pauses `gateway`."""
    attach_for_qemu(cluster)
    with faults.pause_nodes(cluster, [gateway]):
        time.sleep(PAUSE_SECONDS)
    try:
        reader.read(0, BLOCK_SIZE)
    except nbd.Error:
        return False
    return True


def test_relay_without_a_guest_leaves_the_volume_at_a_paused_gateway(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
    reader = Client(cluster.attach("vm", "--read-only"))

    assert is_reader_connected_after_pause(cluster, reader, "gateway-0")
