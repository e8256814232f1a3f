"""A disk's settings reach only its volume, whoever uses the addresses of its gateways later."""

import re
import socket
import socketserver
import struct
import threading
from pathlib import Path

import nbd
import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.gateway_group import NBD_PORT
from harness.relay import get_relay, restart_relay
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_default_failover import check_guest_is_served_by, start_guest
from test_stable_settings import find_socket_path, write_through_element


def move_gateway(cluster: Cluster, host: str) -> None:
    cluster.set_config_value("gateway-0", "nbd_address", f"{host}:{NBD_PORT}")
    cluster.restart_gateways()
    wait_until(lambda: f"{host}:{NBD_PORT}" in cluster.run("node", "list", "--json").stdout,
               "the cluster knows the address")


@pytest.mark.parametrize("is_relay_removed", [False, True])
@pytest.mark.parametrize("earlier_client_count", [0, 1])
def test_old_settings_reach_no_volume_of_a_new_cluster(start_cluster, is_relay_removed,
                                                       earlier_client_count):
    old_cluster, new_cluster = start_cluster(**SMALL_CLUSTER), start_cluster(**SMALL_CLUSTER)
    for cluster in (old_cluster, new_cluster):
        cluster.run("volume", "create", "vm", "--size", MIB)
        for _ in range(earlier_client_count):
            cluster.attach("vm")
    qemu_arguments = old_cluster.attach("vm", "--format=qemu")
    element = old_cluster.attach("vm", "--format=libvirt")
    old_relay = get_relay(old_cluster)
    old_cluster.kill_nodes("gateway-0")
    if is_relay_removed:
        old_cluster.run("relay", "remove", old_relay["name"])
    move_gateway(new_cluster, old_cluster.get_nodes()["gateway-0"]["host"])

    new_element = new_cluster.attach("vm", "--format=libvirt")

    for path in (find_socket_path(element), re.findall("server.path=([^,]+)", qemu_arguments)[0]):
        with pytest.raises(nbd.Error):
            nbd.NBD().connect_unix(path)
    assert "wrote" in write_through_element(new_element)


@pytest.mark.previous_release
def test_socket_path_of_release_0_4_0_stays_valid(scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        cluster = Cluster(old_cluster.directory)
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        old_cluster.attach("vm", "--format=qemu")
        old_relay = get_relay(cluster)

        assert "wrote" in write_through_element(cluster.attach("vm", "--format=libvirt"))
        assert get_relay(cluster) == old_relay

        cluster.run("relay", "remove", old_relay["name"])  # The host is now like any destination.
        cluster.attach("vm", "--format=libvirt")
        guest = Client(f"nbd+unix:///?socket={old_relay['socket']}")
        guest.write(0, b"data")
        guest.disconnect()

        assert "wrote" in write_through_element(old_cluster.attach("vm", "--format=libvirt"))


class ForeignServer(socketserver.ThreadingTCPServer):
    """Accepts every export name, as nbdkit does, and records the requests that it then gets."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, host: str) -> None:
        super().__init__((host, NBD_PORT), socketserver.BaseRequestHandler)
        self.handshake_count = 0
        self.requests: list[bytes] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, connection: socket.socket, _address: object) -> None:
        connection.sendall(b"NBDMAGICIHAVEOPT\0\1")
        with connection.makefile("rb") as reader:
            option, length = struct.unpack(">12xII", reader.read(20))
            reader.read(length)
            for reply_type, payload in (3, struct.pack(">HQH", 0, MIB, 1)), (1, b""):
                connection.sendall(struct.pack(">QIII", 0x3E889045565A9, option, reply_type,
                                               len(payload)) + payload)
            self.handshake_count += 1
            if request := reader.read(28):
                self.requests.append(request)


def test_relay_sends_no_request_to_a_foreign_server(start_cluster, relay_directory: Path):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    guest = start_guest(cluster, relay_directory)
    cluster.kill_nodes("gateway-1", "gateway-0")

    with ForeignServer(cluster.get_nodes()["gateway-1"]["host"]) as server:
        wait_until(lambda: server.handshake_count >= 4, "the relay tries that address again")
        server.shutdown()

    assert server.requests == []
    cluster.start_nodes("gateway-0")
    check_guest_is_served_by(cluster, guest, "gateway-0")


def test_refusal_of_another_cluster_is_no_revocation(start_cluster, relay_directory: Path):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    other_cluster = start_cluster(**SMALL_CLUSTER)
    other_cluster.create_attached_volume("other", MIB)
    guest = start_guest(cluster, relay_directory)
    cluster.kill_nodes("gateway-1", "gateway-0")
    move_gateway(other_cluster, cluster.get_nodes()["gateway-0"]["host"])
    restart_relay(cluster)

    cookie = guest.begin_write(0, b"waits")
    assert not guest.poll_reply(cookie, 3)

    cluster.start_nodes("gateway-1")
    guest.wait_for_reply(cookie)
    check_guest_is_served_by(cluster, guest, "gateway-1")
