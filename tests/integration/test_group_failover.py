"""A guest continues as long as some member of its gateway group can serve it."""

import shutil
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB, run_caldera
from harness.firewall import drop_matching_packets, drop_packets
from harness.gateway_group import NBD_PORT, find_holder
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from known_issues.test_guest_failover import (attach_through_tunnel, create_group, make_relay_uri,
                                              needs_root, run_routed_group)
from test_hypervisor_settings import attach_through_relay


@needs_root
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

    assert try_write(guest, 45) == "ok", "the guest does not fail over"


@needs_root
def test_guest_leaves_a_holder_that_is_cut_from_the_cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        with drop_packets(cluster, ["gateway-0"], set(cluster.get_node_names()) - {"gateway-0"}):
            route_to("gateway-1")
            cluster.run("volume", "move", "vm", "--gateway", "gateway-1")

            assert try_write(guest, 30) == "ok", "the guest does not fail over"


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

    assert try_write(guest, 20) == "ok", "the running guest hangs"


def test_guest_survives_reaching_a_former_member(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        reconfigure_nodes(cluster, "gateway-0", group="other")
        route_to("gateway-0", "gateway-1")

        outcome = try_write(guest, TIMEOUT_SECONDS)
        assert outcome == "ok", f"the write got {outcome}"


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
            assert try_write(writer, TIMEOUT_SECONDS) == "ok", "the connection was closed"


def test_move_applies_to_an_idle_forwarded_guest(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 3})
    with run_routed_group(cluster) as route_to:
        uri = attach_through_tunnel(cluster, "vm")
        Client(uri).read(0, 4)
        route_to("gateway-1")
        guest = Client(uri)
        guest.write(0, b"data")
        cluster.run("volume", "move", "vm", "--gateway", "gateway-2")
        time.sleep(4)
        route_to("gateway-0")
        guest.write(0, b"data")

        assert find_holder(cluster, "vm") == "gateway-2", "the volume has not moved"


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
            assert try_write(clients[0], TIMEOUT_SECONDS) == "ok", "the connection was closed"


@needs_root
@pytest.mark.parametrize("is_only_nbd_cut", [False, True])
def test_guest_leaves_an_unreachable_holder(start_cluster, is_only_nbd_cut):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        Client(cluster.attach("vm")).read(0, 4)
        route_to("gateway-1")
        guest = Client(attach_through_tunnel(cluster, "vm"))
        guest.write(0, b"data")
        host = cluster.get_nodes()["gateway-0"]["host"]
        port_condition = f"tcp dport {NBD_PORT}" if is_only_nbd_cut else ""
        with drop_matching_packets(f"ip daddr {host} {port_condition}"):
            assert try_write(guest, 45) == "ok", "the guest does not fail over"


def test_guest_leaves_a_holder_with_revoked_credentials(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        route_to("gateway-0", "gateway-1")
        cluster.run("credentials", "revoke", cluster.directory / "credentials/gateway-0.pem",
                    "--force", "--yes")

        assert try_write(guest, 45) == "ok", "the guest does not fail over"


def test_resumed_forwarder_does_not_repeat_a_write_to_a_shared_volume(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        uri = attach_through_tunnel(cluster, "vm", "--force", "--shared")
        other_guest = Client(uri)
        route_to("gateway-1")
        guest = Client(uri)
        guest.write(0, b"a" * BLOCK_SIZE)
        route_to("gateway-0")
        cluster.pause_nodes("gateway-1")
        guest.write(0, b"b" * BLOCK_SIZE)
        guest.write(0, b"c" * BLOCK_SIZE)
        cluster.resume_nodes("gateway-1")
        time.sleep(2)

        assert guest.read(0, 1) == b"c"
        other_guest.write(0, b"d")
        assert guest.read(0, 1) == b"d"
