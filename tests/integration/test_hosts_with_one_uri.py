"""Two hosts without relays that share a URI."""

import os
import socket
from urllib.parse import urlsplit

import nbd
import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome, reconfigure_nodes
from harness.waiting import TIMEOUT_SECONDS, wait_until

OWNER_HOST, OTHER_HOST = "127.0.0.2", "127.0.0.3"
DELIVERY_SECONDS = 2


class HostClient(Client):
    """A connection from the address `host`."""

    def __init__(self, uri, host):
        parts = urlsplit(uri)
        self.handle = nbd.NBD()
        self.handle.set_export_name(parts.path[1:])
        with socket.create_connection((parts.hostname, parts.port), None, (host, 0)) as connection:
            self.handle.aio_connect_socket(os.dup(connection.fileno()))
        assert self.poll_until(self.handle.aio_is_ready), "the handshake timed out"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@pytest.fixture
def uri(cluster):
    return cluster.create_attached_volume("vm", MIB)


def begin_waiting_write(cluster, client):
    def count_waits():
        return cluster.read_logs()["gateway-0"].count("write waits for another host")

    wait_count = count_waits()
    cookie = client.begin_write(0, b"other")
    assert get_outcome(client, cookie, DELIVERY_SECONDS) == "timeout"
    wait_until(lambda: count_waits() > wait_count, "the write waits")
    return cookie


def test_other_host_neither_writes_nor_releases_the_lock(cluster, uri):
    owner = HostClient(uri, OWNER_HOST)
    owner.write(0, b"owner")
    cluster.restart_gateways()
    HostClient(uri, OTHER_HOST).disconnect()
    assert cluster.get_clients("vm")[0]["is_owner"]

    duplicate = HostClient(uri, OTHER_HOST)
    cookie = begin_waiting_write(cluster, duplicate)
    owner = HostClient(uri, OWNER_HOST)
    owner.write(4096, b"again")
    assert get_outcome(duplicate, cookie, TIMEOUT_SECONDS) in ("EPERM", "ENOTCONN")
    assert owner.read(0, 5) == b"owner"


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_other_host_writes_after_a_disconnect_or_a_handover(cluster, uri, is_handed_over):
    source, destination = HostClient(uri, OWNER_HOST), HostClient(uri, OTHER_HOST)
    source.write(0, b"owner")
    cookie = begin_waiting_write(cluster, destination)
    if is_handed_over:
        cluster.run("volume", "handover", "vm", "--client", 0)
    else:
        source.disconnect()
    destination.wait_for_reply(cookie)
    destination.write(0, b"again")


def test_other_host_waits_for_an_owner_that_has_written_since_its_handover(cluster, uri):
    owner = HostClient(uri, OWNER_HOST)
    owner.write(0, b"owner")
    cluster.run("volume", "handover", "vm", "--client", 0)
    owner.write(0, b"again")

    begin_waiting_write(cluster, HostClient(uri, OTHER_HOST))

    owner.write(0, b"third")


def test_other_host_waits_for_an_owner_whose_write_overtakes_the_notice_of_its_handover(
        cluster, uri):
    owner = HostClient(uri, OWNER_HOST)
    owner.write(0, b"owner")
    cluster.pause_nodes("gateway-0")
    cluster.run("volume", "handover", "vm", "--client", 0)
    cookie = owner.begin_write(0, b"again")
    cluster.resume_nodes("gateway-0")
    assert get_outcome(owner, cookie, TIMEOUT_SECONDS) == "ok"

    begin_waiting_write(cluster, HostClient(uri, OTHER_HOST))

    assert owner.read(0, 5) == b"again"


def test_uri_of_a_crashed_owner_writes_on_another_host(cluster, uri):
    HostClient(uri, OWNER_HOST).write(0, b"owner")
    wait_until(lambda: cluster.get_clients("vm")[0]["is_disconnected"], "the close is detected")
    HostClient(uri, OTHER_HOST).write(0, b"other")


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
def test_owner_is_the_same_host_for_a_dual_stack_listener(cluster, uri):
    owner = Client(uri)
    owner.write(0, b"owner")
    parts = urlsplit(uri)

    # It has the peer addresses of [::], without occupying the port of other tests' gateways.
    reconfigure_nodes(cluster, "gateway-0", nbd_tls="off",
                      nbd_listen_addresses=[f"[::ffff:{parts.hostname}]:{parts.port}"])

    Client(uri).write(0, b"again")
