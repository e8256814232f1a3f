"""A holder that renews its lease while its NBD address is unreachable."""

import pytest

from harness.client import Client
from harness.firewall import drop_matching_packets
from harness.gateway_group import NBD_PORT
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from known_issues.test_guest_failover import needs_root, run_routed_group
from test_hypervisor_settings import attach_through_relay


@needs_root
@pytest.mark.parametrize("is_only_nbd_cut", [False, pytest.param(True, marks=expect_failure(
    "a member never takes over from a holder that it cannot reach, if that renews its lease"))])
def test_guest_leaves_an_unreachable_holder(start_cluster, is_only_nbd_cut):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        Client(cluster.attach("vm")).read(0, 4)
        route_to("gateway-1")
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        host = cluster.get_nodes()["gateway-0"]["host"]
        port_condition = f"tcp dport {NBD_PORT}" if is_only_nbd_cut else ""
        with drop_matching_packets(f"ip daddr {host} {port_condition}"):
            check_promise(try_write(guest, 45) == "ok", "the guest does not fail over")
