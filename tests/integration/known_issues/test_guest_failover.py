"""Guests that hang or get errors although a gateway could serve them."""

import contextlib
import itertools
import re

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION
from harness.gateway_group import GROUP_NAME, run_load_balancer
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_hypervisor_settings import attach_through_relay

needs_root = pytest.mark.skipif(not CAN_PARTITION, reason="needs root")


def create_group(cluster, address):
    reconfigure_nodes(cluster, *cluster.get_node_names("gateway"), group=GROUP_NAME,
                      group_address=address)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    for command, gateway in [("attach", GROUP_NAME), *(
            ("move", name) for name in reversed(cluster.get_node_names("gateway")))]:
        wait_until(lambda: cluster.run("volume", command, "vm", "--gateway", gateway,
                                       expected_status=None).returncode == 0,
                   f"{gateway} has registered")


@contextlib.contextmanager
def run_routed_group(cluster):
    """Yields a function that selects the members behind the group's address."""
    def route_to(*names):
        hosts = itertools.cycle([cluster.get_nodes()[name]["host"] for name in names])
        balancer.hosts = hosts

    with run_load_balancer(cluster, ["gateway-0"]) as balancer:
        create_group(cluster, "%s:%d" % balancer.server_address)
        yield route_to


def make_relay_uri(qemu_arguments):
    export, path = (re.search(rf"{key}=([^,\s']+)", qemu_arguments)[1]
                    for key in ("export", "server.path"))
    return f"nbd+unix:///{export}?socket={path}"


@expect_failure("a client without a relay that has not written is indistinguishable from a reader")
def test_guest_writes_after_a_migration_back_without_a_new_attach(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    first_host_uri = attach_through_relay(cluster, "vm")
    Client(first_host_uri).write(0, b"before the first migration")
    second_host = Client(cluster.attach("vm"))
    second_host.read(0, 4)
    destination = Client(first_host_uri)
    second_host.write(0, b"during the migration back")
    second_host.handle.shutdown()

    outcome = try_write(destination, TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the destination started, and then got {outcome}")
