"""A guest of a gateway group fails over if a path drops only packets above its MTU."""

import pytest

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.firewall import drop_matching_packets
from harness.gateway_group import find_holder
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write
from known_issues.test_guest_failover import attach_through_tunnel, needs_root, run_routed_group
from test_hypervisor_settings import attach_through_relay

pytestmark = needs_root

FAILOVER_TIMEOUT_SECONDS = 120


def drop_large_packets(cluster, sender, receivers):
    nodes = cluster.get_nodes()
    destinations = ", ".join(nodes[name]["host"] for name in receivers)
    return drop_matching_packets(
        f"ip saddr {nodes[sender]['host']} ip daddr {{ {destinations} }} meta length > 1500")


def test_large_write_leaves_a_holder_that_cannot_send_data(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, generate_data(MIB, 1))
        route_to("gateway-1")
        with drop_large_packets(cluster, "gateway-0", cluster.get_node_names("storage")):
            assert try_write(guest, FAILOVER_TIMEOUT_SECONDS, 0, MIB) == "ok"


@pytest.mark.parametrize("sender, receiver", [("gateway-1", "gateway-0"),
                                              ("gateway-0", "gateway-1")])
def test_forwarded_guest_leaves_a_holder_behind_an_mtu_mismatch(start_cluster, sender, receiver):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        Client(cluster.attach("vm")).handle.shutdown()
        route_to("gateway-1")
        guest = Client(attach_through_tunnel(cluster, "vm"))
        guest.write(0, b"data")
        with drop_large_packets(cluster, sender, [receiver]):
            assert try_write(guest, FAILOVER_TIMEOUT_SECONDS, 0, MIB) == "ok"
            cookie, _data = guest.begin_read(0, MIB)

            assert get_outcome(guest, cookie, FAILOVER_TIMEOUT_SECONDS) == "ok"
            assert find_holder(cluster, "vm") == "gateway-1"
