"""Guests that hang or get errors although a gateway could serve them."""

import contextlib
import itertools
import re
import shutil
import time

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB, run_caldera
from harness.firewall import CAN_PARTITION, drop_packets
from harness.gateway_group import GROUP_NAME, NBD_PORT, find_holder, run_load_balancer
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.qemu_process import run_qemu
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


@needs_root
@expect_failure("each reconnection starts at the first address of the name")
def test_guest_leaves_a_frozen_member_behind_a_host_name(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    names = {cluster.get_nodes()[name]["host"]: name for name in cluster.get_node_names("gateway")}
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("".join(f"{host} group.test\n" for host in names))
    with_hosts = ["env", "RESOLV_MULTI=on", "unshare", "--mount", "sh", "-c",
                  'mount --bind "$0" /etc/hosts && exec "$@"', hosts_path]
    create_group(cluster, f"group.test:{NBD_PORT}")
    first_name = names[run_tool(
        *with_hosts, "/usr/bin/python3", "-c",
        "import socket; print(socket.getaddrinfo('group.test', 1)[0][4][0])").strip()]
    cluster.run("volume", "move", "vm", "--gateway", first_name)
    guest = Client(make_relay_uri(run_tool(
        *with_hosts, BINARY, "--config", cluster.directory / "client.toml",
        "volume", "attach", "vm", "--format=qemu")))
    guest.write(0, b"data")
    cluster.pause_nodes(first_name)

    check_promise(try_write(guest, 45) == "ok", "the guest does not fail over")


@needs_root
@expect_failure("a member without a read lease still answers the relay's probes")
def test_guest_leaves_a_holder_that_is_cut_from_the_cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        with drop_packets(cluster, ["gateway-0"], set(cluster.get_node_names()) - {"gateway-0"}):
            route_to("gateway-1")
            cluster.run("volume", "move", "vm", "--gateway", "gateway-1")

            check_promise(try_write(guest, 30) == "ok", "the guest does not fail over")


@expect_failure("a former member answers a current secret as if it were revoked")
def test_guest_survives_reaching_a_former_member(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        reconfigure_nodes(cluster, "gateway-0", group="other")
        route_to("gateway-0", "gateway-1")

        outcome = try_write(guest, TIMEOUT_SECONDS)
        check_promise(outcome == "ok", f"the write got {outcome}")


@expect_failure("the poll of a forwarding member opens the volume")
def test_limit_change_keeps_the_connections_in_a_group(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        uri = cluster.attach("vm")
        writer, readers = Client(uri), []
        route_to("gateway-1")
        for _ in range(32):
            readers.append(Client(uri))
            time.sleep(1 / 32)  # Spreads their polls.
        for iops in range(5000, 5300):
            cluster.run("volume", "limit", "vm", "--iops", iops)
            check_promise(try_write(writer, TIMEOUT_SECONDS) == "ok", "the connection was closed")


@expect_failure("the poll of a forwarding member uses up the reservation of a move")
def test_move_applies_to_an_idle_forwarded_guest(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 3})
    with run_routed_group(cluster) as route_to:
        uri = attach_through_relay(cluster, "vm")
        Client(uri).read(0, 4)
        route_to("gateway-1")
        guest = Client(uri)
        guest.write(0, b"data")
        cluster.run("volume", "move", "vm", "--gateway", "gateway-2")
        time.sleep(4)
        route_to("gateway-0")
        guest.write(0, b"data")

        check_promise(find_holder(cluster, "vm") == "gateway-2", "the volume has not moved")


@expect_failure("the destination is checked for a displacement only when it starts")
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


@expect_failure("the source of a migration cannot see a destination that is waiting for it")
def test_resize_before_a_migration_reaches_a_waiting_destination(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination):
        cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
        cluster.run("guest", "resize", "--qmp", source.qmp_path)
        assert source.run_io("write -P 7 24M 4k").startswith("wrote")
        source.start_slow_migration(destination)
        source.finish_migration(destination)

        output = destination.run_io("read -P 7 24M 4k")
        check_promise(output.startswith("read 4096"), output)


@expect_failure("a relay loads the authority once for each guest")
def test_guest_continues_after_the_authority_is_replaced(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER)
    reconfigure_nodes(cluster, "gateway-0", nbd_tls="required")
    cluster.run("volume", "create", "vm", "--size", MIB)
    wait_until(lambda: cluster.attach("vm").startswith("nbds:"), "the gateway requires TLS")
    credentials, uri = cluster.directory / "credentials", cluster.attach("vm")

    def add_relay():
        return make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", "--authority",
                                       credentials / "authority.crt", input=uri))

    guest = Client(add_relay())
    guest.write(0, b"data")
    run_caldera("credentials", "create", "client", "--role=admin", "--dir", scratch_directory)
    for name, node in cluster.get_nodes().items():
        run_caldera("credentials", "create", name, "--hosts", node["host"],
                    "--dir", scratch_directory)
    cluster.stop_all()
    shutil.copytree(scratch_directory, credentials, dirs_exist_ok=True)
    cluster.start_all()
    assert Client(add_relay()).read(0, 4) == b"data"

    check_promise(try_write(guest, 20) == "ok", "the running guest hangs")


@expect_failure("after a metadata pause, a forwarder's poll can precede the holder's renewal")
def test_metadata_pause_closes_no_connection_of_a_running_holder(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        uri = cluster.attach("vm")
        clients = [Client(uri)]
        route_to("gateway-1")
        clients += [Client(uri) for _ in range(8)]
        for _ in range(8):
            cluster.pause_nodes(*cluster.get_node_names("metadata"))
            time.sleep(2)
            cluster.resume_nodes(*cluster.get_node_names("metadata"))
            time.sleep(2)
            check_promise(try_write(clients[0], TIMEOUT_SECONDS) == "ok",
                          "the connection was closed")
