"""The changes of `nbd_tls` on all gateways that a relay's guest does not follow."""

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, try_write
from harness.waiting import wait_until
from known_issues.test_guest_failover import make_relay_uri
from test_default_failover import check_guest_is_served_by, start_guest
from test_hypervisor_settings import attach_through_relay

WRITE_TIMEOUT_SECONDS = 5


@pytest.fixture
def cluster(start_cluster, relay_directory):
    return start_cluster(**SMALL_CLUSTER)


def check_write_succeeds(guest: Client) -> None:
    outcome = try_write(guest, WRITE_TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the guest's write ends with {outcome}")


def require_tls(cluster: Cluster) -> None:
    reconfigure_nodes(cluster, "gateway-0", nbd_tls="required")
    cluster.run("volume", "create", "probe", "--size", MIB)
    wait_until(lambda: cluster.attach("probe", "--force", "--gateway", "gateway-0")
               .startswith("nbds:"), "gateway-0 requires TLS")


@expect_failure("the relay has no certificate with which to verify a gateway", is_strict=True)
def test_relay_without_an_authority_follows_the_change_to_tls(cluster):
    uri = cluster.create_attached_volume("vm", MIB)
    guest = Client(make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri)))

    require_tls(cluster)

    check_write_succeeds(guest)


@expect_failure("an nbds:// URI never uses plaintext", is_strict=True)
def test_guest_follows_the_change_to_plaintext(cluster):
    require_tls(cluster)
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm"))

    reconfigure_nodes(cluster, "gateway-0", nbd_tls="off")

    check_write_succeeds(guest)


@expect_failure("only the URI's gateway moves a volume with a direct client to TLS", is_strict=True)
def test_guest_beside_a_direct_client_follows_the_change_to_tls(start_cluster, relay_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    guest = start_guest(cluster, relay_directory)
    cluster.attach("vm", "--read-only")
    cluster.kill_nodes("gateway-0")
    check_guest_is_served_by(cluster, guest, "gateway-1")

    reconfigure_nodes(cluster, "gateway-1", nbd_tls="required")

    outcome = try_write(guest, WRITE_TIMEOUT_SECONDS)
    reconfigure_nodes(cluster, "gateway-1", nbd_tls="off")
    check_guest_is_served_by(cluster, guest, "gateway-1")
    check_promise(outcome == "ok", f"the guest's write ends with {outcome}")
