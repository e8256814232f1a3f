"""A relay without a guest, while the gateway of a direct reader is paused."""

import time

import nbd

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay import attach_for_qemu
from harness.scenarios import SMALL_CLUSTER
from promises import faults

PAUSE_SECONDS = 12  # A new relay sends its first revocation query after 5 s.


@expect_failure("a relay's revocation query opens the volume at another gateway")
def test_relay_without_a_guest_leaves_the_volume_at_a_paused_gateway(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
    reader = Client(cluster.attach("vm", "--read-only"))
    attach_for_qemu(cluster)

    with faults.pause_nodes(cluster, ["gateway-0"]):
        time.sleep(PAUSE_SECONDS)

    try:
        reader.read(0, BLOCK_SIZE)
    except nbd.Error as error:
        check_promise(False, f"the direct reader has lost its connection: {error}")
