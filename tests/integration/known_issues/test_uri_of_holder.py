"""A client whose URI names the holder, because the attachment's gateway requires TLS."""

import pytest

from harness.client import Client
from harness.cluster import Cluster
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from known_issues.test_gateway_of_uri import wait_until_down
from known_issues.test_guest_failover import make_relay_uri
from test_default_failover import check_guest_is_served_by, start_guest
from test_hypervisor_settings import attach_through_relay
from test_uri_gateway import add_relay, enable_tls

REQUEST_TIMEOUT_SECONDS = 5


@pytest.fixture
def cluster(start_cluster, relay_directory):
    return start_cluster(**SMALL_CLUSTER | {"gateways": 2})


def attach_at_holder(cluster: Cluster, guest: Client) -> str:
    """Enables TLS at gateway-0, closes `guest`, and returns a plaintext URI of gateway-1."""
    enable_tls(cluster, "gateway-0")
    check_guest_is_served_by(cluster, guest, "gateway-1")
    uri = cluster.attach("vm")
    assert uri.startswith(f"nbd://{cluster.get_nodes()['gateway-1']['host']}:")
    guest.disconnect()
    cluster.run("volume", "detach", "vm", "--client", 0, "--force")
    return uri


@expect_failure("the attachment's gateway may take the volume from a direct owner")
def test_uri_survives_a_restart_of_its_gateway_beside_a_relay(cluster, relay_directory):
    guest = start_guest(cluster, relay_directory)
    reader = Client(attach_through_relay(cluster, "vm", "--read-only"))
    uri = attach_at_holder(cluster, guest)
    owner = Client(uri)
    owner.write(0, b"owner")

    cluster.kill_nodes("gateway-1")
    wait_until_down(cluster, "gateway-1")
    cluster.start_nodes("gateway-1")
    cluster.run("node", "wait", "gateway-1")

    assert reader.read(0, 5) == b"owner"
    check_promise(can_read(uri, REQUEST_TIMEOUT_SECONDS), "the owner's URI is refused")


@expect_failure("the guard checks only the attachment's gateway", is_strict=True)
def test_gateway_of_a_direct_owner_is_not_removed(cluster, relay_directory):
    owner = Client(attach_at_holder(cluster, start_guest(cluster, relay_directory)))
    owner.write(0, b"owner")
    cluster.kill_nodes("gateway-1")
    wait_until_down(cluster, "gateway-1")

    result = cluster.run("node", "remove", "gateway-1", expected_status=None)

    check_promise(result.returncode != 0, "the gateway in the owner's URI has been removed")


@expect_failure("the cluster does not know that the client has a relay", is_strict=True)
def test_client_of_relay_add_follows_the_change_to_tls(cluster, relay_directory):
    source = start_guest(cluster, relay_directory)
    enable_tls(cluster, "gateway-0")
    check_guest_is_served_by(cluster, source, "gateway-1")
    settings = add_relay(cluster.attach("vm"),
                         f"--authority={cluster.directory}/credentials/authority.crt").stdout
    destination = Client(make_relay_uri(settings))
    source.disconnect()
    check_guest_is_served_by(cluster, destination, "gateway-1")
    cluster.run("volume", "detach", "vm", "--client", 0)
    wait_until(lambda: len(cluster.run_json("relay", "list")) == 1, "the source's relay ends")

    enable_tls(cluster, "gateway-1")

    outcome = try_write(destination, REQUEST_TIMEOUT_SECONDS)
    assert can_read(attach_through_relay(cluster, "vm", "--read-only"), TIMEOUT_SECONDS)
    assert try_write(destination, TIMEOUT_SECONDS) == "ok"
    check_promise(outcome == "ok", f"the guest's write ends with {outcome}")
