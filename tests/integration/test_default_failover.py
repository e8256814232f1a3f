"""A guest's relay follows its volume between gateways that have no configured group."""

import contextlib
import signal
from collections.abc import Iterator

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB, Cluster
from harness.firewall import drop_matching_packets
from harness.gateway_group import NBD_PORT, find_holder
from harness.relay import get_relay, restart_relay
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from known_issues.test_guest_failover import needs_root
from promises import faults
from test_hypervisor_settings import attach_through_relay


def start_guest(cluster: Cluster, relay_directory) -> Client:
    """Returns an owner at gateway-0 whose relay knows gateway-1."""
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm", "--gateway", "gateway-0"))
    guest.write(BLOCK_SIZE, b"data")
    path = relay_directory / f"{get_relay(cluster)['name']}.gateways"
    address = f"{cluster.get_nodes()['gateway-1']['host']}:{NBD_PORT}"
    wait_until(lambda: guest.read(0, 1) and path.exists() and address in path.read_text().split(),
               "the relay knows gateway-1")
    return guest


def check_guest_is_served_by(cluster: Cluster, guest: Client, gateway: str) -> None:
    assert try_write(guest, TIMEOUT_SECONDS) == "ok"
    assert guest.read(BLOCK_SIZE, 4) == b"data"
    assert find_holder(cluster, "vm") == gateway


@contextlib.contextmanager
def inject_fault(cluster: Cluster, fault: str, name: str) -> Iterator[None]:
    if fault == "pause":
        with faults.pause_nodes(cluster, [name]):
            yield
    elif fault == "partition":
        host = cluster.get_nodes()[name]["host"]
        with drop_matching_packets(f"ip saddr {host}", f"ip daddr {host}"):
            yield
    else:
        cluster.kill_nodes(name, signal_number=signal.Signals[fault])
        yield
        cluster.start_nodes(name)


@pytest.mark.parametrize("fault", ["SIGKILL", "SIGTERM", "pause",
                                   pytest.param("partition", marks=needs_root)])
def test_guest_fails_over_and_back(start_cluster, relay_directory, fault):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    guest = start_guest(cluster, relay_directory)

    for failed_gateway, other_gateway in ("gateway-0", "gateway-1"), ("gateway-1", "gateway-0"):
        with inject_fault(cluster, fault, failed_gateway):
            check_guest_is_served_by(cluster, guest, other_gateway)


def test_restarted_relay_remembers_the_gateways_with_tls(start_cluster, relay_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    reconfigure_nodes(cluster, "gateway-0", "gateway-1", nbd_tls="required")
    cluster.run("volume", "create", "probe", "--size", MIB)
    wait_until(lambda: cluster.attach("probe", "--force", "--gateway", "gateway-0")
               .startswith("nbds:"), "gateway-0 requires TLS")
    guest = start_guest(cluster, relay_directory)

    cluster.kill_nodes("gateway-0")
    restart_relay(cluster)

    check_guest_is_served_by(cluster, guest, "gateway-1")


def test_guest_starts_on_a_new_host_while_the_gateway_of_its_uri_is_down(
        start_cluster, relay_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    guest = start_guest(cluster, relay_directory)
    guest.disconnect()
    wait_until(lambda: not cluster.get_clients("vm")[0]["is_owner"], "the lock is released")
    cluster.run("relay", "remove", get_relay(cluster)["name"], "--force")
    cluster.kill_nodes("gateway-0")

    check_guest_is_served_by(cluster, Client(attach_through_relay(cluster, "vm")), "gateway-1")
