"""An attachment outlasts the gateway that its URIs name: its failure, removal or new settings."""

import json
import subprocess
from urllib.parse import urlsplit

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB, Cluster
from harness.gateway_group import NBD_PORT, find_holder
from harness.relay import get_relay, write_in_new_process
from harness.scenarios import SMALL_CLUSTER, can_read, reconfigure_nodes, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from known_issues.test_gateway_of_uri import wait_until_down
from test_default_failover import check_guest_is_served_by, start_guest
from test_hypervisor_settings import attach_through_relay

FAILOVER_SECONDS = 5
READ_TIMEOUT_SECONDS = 60


@pytest.fixture
def cluster(start_cluster, relay_directory):
    return start_cluster(**SMALL_CLUSTER | {"gateways": 2})


def add_relay(uri: str, *options: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, "relay", "add", "--format=qemu", *options], input=uri, text=True,
                          capture_output=True, timeout=TIMEOUT_SECONDS)


def enable_tls(cluster: Cluster, gateway: str) -> None:
    reconfigure_nodes(cluster, gateway, nbd_tls="required")
    probe = f"probe-{gateway}"
    cluster.run("volume", "create", probe, "--size", MIB)
    wait_until(lambda: cluster.attach(probe, "--force", "--gateway", gateway).startswith("nbds:"),
               "the cluster knows the new setting")


def write_as_new_domain(socket_path: str) -> str:
    return write_in_new_process(f"nbd+unix:///?socket={socket_path}", 1)


def test_first_open_fails_over(cluster):
    cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
    cluster.kill_nodes("gateway-0")

    Client(attach_through_relay(cluster, "vm")).write(0, b"data")

    assert find_holder(cluster, "vm") == "gateway-1"


def test_relay_without_credentials_uses_the_failover_addresses(cluster):
    cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
    cluster.kill_nodes("gateway-0")
    [attachment] = json.loads(cluster.attach("vm", "--json"))
    address = f"{cluster.get_nodes()['gateway-1']['host']}:{NBD_PORT}"
    assert attachment["failover_addresses"] == [address]

    assert "invalid --failover-address" in add_relay(attachment["uri"],
                                                     "--failover-address=/gateway.sock").stderr
    assert "serial=" in add_relay(attachment["uri"], f"--failover-address={address}").stdout
    assert "wrote" in write_as_new_domain(get_relay(cluster)["socket"])


def test_plain_uri_names_the_gateway_of_its_attachment(cluster):
    """'node remove' and the routing of a direct owner assume that gateway."""
    first_uri = cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
    cluster.kill_nodes("gateway-0")

    assert urlsplit(cluster.attach("vm")).netloc == urlsplit(first_uri).netloc


def test_relay_learns_of_its_revocation_from_another_gateway(cluster):
    cluster.run("volume", "create", "vm", "--size", MIB)
    attach_through_relay(cluster, "vm", "--gateway", "gateway-0")
    cluster.kill_nodes("gateway-0")

    cluster.run("volume", "detach", "vm", "--force")

    wait_until(lambda: not cluster.run_json("relay", "list"), "the relay removes itself")


def test_domain_skips_a_revoked_uri_at_another_gateway(cluster):
    cluster.run("volume", "create", "vm", "--size", MIB)
    for _ in range(2):
        attach_through_relay(cluster, "vm", "--gateway", "gateway-0")
    cluster.run("volume", "detach", "vm", "--client", 1)
    cluster.kill_nodes("gateway-0")

    assert "wrote" in write_as_new_domain(get_relay(cluster)["socket"])


def test_read_only_uri_never_becomes_that_of_the_domain(cluster):
    cluster.run("volume", "create", "vm", "--size", MIB)
    attach_through_relay(cluster, "vm", "--gateway", "gateway-0")
    socket_path = get_relay(cluster)["socket"]
    first_uri, second_uri = (cluster.attach("vm", "--read-only") for _ in range(2))

    cluster.kill_nodes("gateway-0")
    assert "read-only=on" in add_relay(first_uri).stdout
    cluster.kill_nodes("gateway-1")
    assert "no gateway has confirmed" in add_relay(second_uri).stderr

    cluster.start_nodes("gateway-0")
    assert "wrote" in write_as_new_domain(socket_path)


def test_only_a_client_without_a_relay_blocks_the_removal_of_its_gateway(cluster):
    cluster.run("volume", "create", "vm", "--size", MIB)
    relay_uri = attach_through_relay(cluster, "vm", "--gateway", "gateway-0")
    cluster.attach("vm")
    cluster.kill_nodes("gateway-0")
    wait_until_down(cluster, "gateway-0")
    assert "still attached" in cluster.run("node", "remove", "gateway-0", expected_status=1).stderr
    cluster.run("volume", "detach", "vm", "--client", 1)

    cluster.run("node", "remove", "gateway-0")

    Client(relay_uri).write(0, b"data")


def test_guest_migrates_after_the_removal_of_its_gateway(cluster, relay_directory):
    source = start_guest(cluster, relay_directory)
    cluster.kill_nodes("gateway-0")
    check_guest_is_served_by(cluster, source, "gateway-1")
    wait_until_down(cluster, "gateway-0")

    cluster.run("node", "remove", "gateway-0")
    cluster.run("volume", "move", "vm", "--gateway", "gateway-1")
    destination = Client(attach_through_relay(cluster, "vm"))

    assert cluster.run_json("volume", "info", "vm")["gateway"] == "gateway-1"
    check_guest_is_served_by(cluster, source, "gateway-1")
    source.disconnect()
    check_guest_is_served_by(cluster, destination, "gateway-1")


@pytest.mark.parametrize("settings", [{"group": "east", "group_address": "127.0.0.1:10809"},
                                      {"nbd_tls": "required"}], ids=["group", "tls"])
def test_gateway_with_new_settings_leaves_the_volume_to_its_holder(cluster, relay_directory,
                                                                   settings):
    guest = start_guest(cluster, relay_directory)
    cluster.run("volume", "move", "vm", "--gateway", "gateway-1")
    check_guest_is_served_by(cluster, guest, "gateway-1")
    reconfigure_nodes(cluster, "gateway-0", **settings)
    cluster.run("volume", "create", "probe", "--size", MIB)
    command = ["volume", "attach", "probe", "--force", "--gateway",
               settings.get("group", "gateway-0")]
    wait_until(lambda: cluster.run(*command, expected_status=None).stdout
               .startswith(("nbds:", "nbd://127.0.0.1:")),
               "the cluster knows the new settings")

    reader = Client(cluster.attach("vm", "--read-only"))

    assert reader.read(BLOCK_SIZE, 4) == b"data"
    check_guest_is_served_by(cluster, guest, "gateway-1")
    assert reader.read(BLOCK_SIZE, 4) == b"data"


def test_guest_with_a_plaintext_uri_outlasts_the_change_to_tls(cluster, relay_directory):
    guest = start_guest(cluster, relay_directory)
    reconfigure_nodes(cluster, "gateway-0", nbd_tls="required")
    check_guest_is_served_by(cluster, guest, "gateway-1")
    reconfigure_nodes(cluster, "gateway-1", nbd_tls="required")
    guest.write(0, b"TLS")
    holder = find_holder(cluster, "vm")
    [successor] = {"gateway-0", "gateway-1"} - {holder}
    cluster.kill_nodes(holder)
    check_guest_is_served_by(cluster, guest, successor)

    guest.disconnect()

    check_guest_is_served_by(cluster, Client(attach_through_relay(cluster, "vm")), successor)


def test_guest_follows_the_change_to_tls_without_the_gateway_of_its_uri(cluster, relay_directory):
    guest = start_guest(cluster, relay_directory)
    cluster.kill_nodes("gateway-0")
    check_guest_is_served_by(cluster, guest, "gateway-1")

    reconfigure_nodes(cluster, "gateway-1", nbd_tls="required")

    check_guest_is_served_by(cluster, guest, "gateway-1")


def test_guest_that_migrates_during_the_change_to_tls_follows_it(cluster, relay_directory):
    source = start_guest(cluster, relay_directory)
    enable_tls(cluster, "gateway-0")
    check_guest_is_served_by(cluster, source, "gateway-1")
    destination = Client(attach_through_relay(cluster, "vm"))
    source.disconnect()
    check_guest_is_served_by(cluster, destination, "gateway-1")
    cluster.run("volume", "detach", "vm", "--client", 0)
    # The revocation query of the source's relay would open the volume with TLS at gateway-0.
    wait_until(lambda: len(cluster.run_json("relay", "list")) == 1, "the source's relay ends")

    enable_tls(cluster, "gateway-1")

    assert try_write(destination, READ_TIMEOUT_SECONDS) == "ok"


def test_plaintext_uri_survives_a_restart_beside_a_gateway_with_tls(cluster, relay_directory):
    guest = start_guest(cluster, relay_directory)
    uri = cluster.attach("vm", "--read-only")
    reconfigure_nodes(cluster, "gateway-1", nbd_tls="required")
    assert can_read(uri, READ_TIMEOUT_SECONDS)

    cluster.kill_nodes("gateway-0")
    try_write(guest, FAILOVER_SECONDS)
    cluster.start_nodes("gateway-0")

    assert can_read(uri, READ_TIMEOUT_SECONDS)
    check_guest_is_served_by(cluster, guest, "gateway-0")
