"""A relay without a guest, while a holder that its URI does not name is paused."""

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_idle_relay import is_reader_connected_after_pause


@expect_failure("a relay's revocation query opens the volume at the gateway of its URI")
def test_relay_without_a_guest_leaves_the_volume_at_another_paused_gateway(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
    cluster.run("volume", "move", "vm", "--gateway", "gateway-1")
    reader = Client(cluster.attach("vm", "--read-only"))

    check_promise(is_reader_connected_after_pause(cluster, reader, "gateway-1"),
                  "the direct reader has lost its connection")
