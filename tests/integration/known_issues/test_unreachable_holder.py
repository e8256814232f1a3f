"""A client that is not the writer, behind a member that cannot reach the holder."""

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.firewall import drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, get_outcome
from known_issues.test_guest_failover import attach_through_tunnel, needs_root, run_routed_group
from test_hypervisor_settings import attach_through_relay


@needs_root
@pytest.mark.parametrize("attach", [
    attach_through_relay, pytest.param(attach_through_tunnel, marks=expect_failure(
        "only the writer can have a holder replaced while it has a connection there"))])
def test_migration_destination_reads_behind_a_cut_link(start_cluster, attach):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    names = cluster.get_node_names("gateway")
    with run_routed_group(cluster) as route_to:
        source = Client(attach(cluster, "vm"))
        source.write(0, b"data")
        route_to("gateway-1")
        destination = Client(attach(cluster, "vm"))
        with drop_packets(cluster, names, names):
            cookie, _data = destination.begin_read(0, BLOCK_SIZE)

            outcome = get_outcome(destination, cookie, 30)
            check_promise(outcome == "ok", f"the read got {outcome}")
