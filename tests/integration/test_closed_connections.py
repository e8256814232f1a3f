"""A server ends a connection whose client has closed it, also while its request parser waits."""

import os
import re
import subprocess
import time
from collections.abc import Callable
from urllib.parse import urlsplit

import pytest

from harness.client import BLOCK_SIZE, Client, assert_same_data, generate_data
from harness.cluster import BINARY, MIB, Cluster
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.gateway_group import run_load_balancer
from harness.waiting import TIMEOUT_SECONDS, wait_until

RELAY_SILENCE_TIMEOUT_SECONDS = 10
MAX_PENDING_WRITE_SIZE = 32 * MIB


def add_relay(uri: str) -> str:
    """Starts a relay for `uri`, and returns the options of QEMU's NBD node."""
    settings = subprocess.run([BINARY, "relay", "add", "--format", "qemu"], input=uri, text=True,
                              capture_output=True, check=True, timeout=TIMEOUT_SECONDS).stdout
    return re.search(r"driver=nbd[^ ']*", settings)[0]


def count_descriptors(pid: int) -> int:
    return len(os.listdir(f"/proc/{pid}/fd"))


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.parametrize("hands_over", [False, True])
def test_relay_resends_no_write_of_a_killed_guest(cluster: Cluster, hands_over: bool) -> None:
    uri = cluster.create_attached_volume("vm", "64M", "--gateway", "gateway-0")
    expected = generate_data(BLOCK_SIZE, "successor")
    # The load balancer's port identifies the link from the first guest's host to the gateway.
    with run_load_balancer(cluster, ["gateway-0"]) as balancer:
        host, port = balancer.server_address
        options = add_relay(f"nbd://{host}:{port}{urlsplit(uri).path}")
        with subprocess.Popen(["qemu-io", "--image-opts", options], stdin=subprocess.PIPE,
                              stdout=subprocess.DEVNULL, bufsize=0) as guest:
            guest.stdin.write(b"write -P 1 0 4k\n")
            wait_until(lambda: Client(uri).read(0, 1) == b"\1", "the guest writes")
            with drop_matching_packets(f"ip daddr {host} tcp dport {port}"):
                for offset, length in [(0, MAX_PENDING_WRITE_SIZE),
                                       (MAX_PENDING_WRITE_SIZE, BLOCK_SIZE)]:
                    guest.stdin.write(f"aio_write -P 2 {offset} {length}\n".encode())
                    time.sleep(1)
                guest.kill()
                guest.wait()
                time.sleep(RELAY_SILENCE_TIMEOUT_SECONDS + 2)
                [attachment] = cluster.run_json("volume", "attach", "vm")
                if hands_over:
                    cluster.run("volume", "handover", "vm", "--client", attachment["client"])
                successor = Client(attachment["uri"])
                cookie = successor.begin_write(0, expected)
                timeout_seconds = TIMEOUT_SECONDS if hands_over else 2
                assert successor.poll_reply(cookie, timeout_seconds) == hands_over
        if not hands_over:
            successor.wait_for_reply(cookie)
        deadline = time.monotonic() + RELAY_SILENCE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            assert_same_data(successor.read(0, BLOCK_SIZE), expected)
            time.sleep(0.1)
        successor.write(0, expected)


def test_gateway_releases_closed_connections_while_writes_wait(
        start_cluster: Callable[..., Cluster]) -> None:
    connection_count = 500
    cluster = start_cluster(storage_nodes=11, gateway_threads=1)
    uri = cluster.create_attached_volume("vm", "64M", "--gateway", "gateway-0")
    client = Client(uri)
    client.write(0, bytes(BLOCK_SIZE))
    cluster.kill_nodes("storage-0")
    cookie = client.begin_write(0, generate_data(MAX_PENDING_WRITE_SIZE, 1))
    assert not client.poll_reply(cookie, 2)
    pid = cluster.get_nodes()["gateway-0"]["pid"]
    initial_count = count_descriptors(pid)
    for _ in range(connection_count):  # As a client that reconnects after each request timeout.
        client = Client(uri)
        client.begin_write(0, generate_data(BLOCK_SIZE, 2))
    del client
    wait_until(lambda: count_descriptors(pid) < initial_count + connection_count // 2,
               "the gateway closes the descriptors of closed connections")


def test_rate_limited_reads_end_with_their_connection(cluster: Cluster) -> None:
    uri = cluster.create_attached_volume("vm", "4G", "--gateway", "gateway-0")
    cluster.run("volume", "limit", "vm", "--bandwidth", "1M")
    reader = Client(uri)
    cluster.pause_nodes("gateway-0")  # All requests arrive together.
    for index in range(256):
        reader.begin_read(index * MIB, MIB)
    del reader
    cluster.resume_nodes("gateway-0")
    guest = Client(uri)
    for _ in range(20):  # Each would wait behind one read of the closed connection.
        guest.read(0, BLOCK_SIZE)
    assert cluster.get_counter("nbd_read_bytes") < 10 * MIB
