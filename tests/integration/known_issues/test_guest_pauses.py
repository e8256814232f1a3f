"""Guests that continue by themselves, but after a longer pause than the manual promises."""

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.firewall import drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, try_write
from known_issues.test_guest_failover import needs_root
from test_hypervisor_settings import attach_through_relay


@needs_root
@expect_failure("the next gateway must reach the storage nodes for 10 s")
def test_guest_leaves_a_gateway_without_storage_nodes_within_2_seconds(start_cluster):
    """On a busy machine, the relay can leave gateway-0 before the cut, which hides the bug."""
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm", "--gateway=gateway-0"))
    guest.write(0, b"data")

    with drop_packets(cluster, ["gateway-0"], cluster.get_node_names("storage")):
        outcome = try_write(guest, 2)

    assert outcome in ("ok", "timeout")
    check_promise(outcome == "ok", "the write waits for over 2 s")


@pytest.mark.previous_release
@expect_failure("a relay of 0.3.0 cannot pass its connections to the next one", is_strict=True)
def test_connection_survives_the_restart_of_a_relay_of_release_0_3_0(scratch_directory):
    """The disk of a libvirt domain does not reconnect, so its next request pauses the domain."""
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        guest = Client(attach_through_relay(old_cluster, "vm"))
        guest.write(0, b"data")

        Cluster(old_cluster.directory).run("relay", "restart")

        outcome = try_write(guest, 60)
        check_promise(outcome == "ok", f"the write got {outcome}")
