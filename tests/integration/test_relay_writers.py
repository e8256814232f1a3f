"""The order of the writes that pass through one relay."""

import contextlib
import os
import re
import shlex
import signal
import subprocess
import time
from collections.abc import Iterator

import pytest

from harness.client import BLOCK_SIZE, Client, assert_same_data, expect_nbd_error, generate_data
from harness.cluster import GIB, MIB, Cluster
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.gateway_group import NBD_PORT
from harness.load import run_tool
from harness.qemu_disk import PROMPT
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write, write_until_full
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_hypervisor_settings import attach_through_relay


def read_output(guest: subprocess.Popen[bytes]) -> str:
    output = b""
    while not output.endswith(PROMPT):
        data = os.read(guest.stdout.fileno(), 4096)
        assert data, f"qemu-io exited: {output!r}"
        output += data
    return output.decode()


def write_pattern(guest: subprocess.Popen[bytes], pattern: int) -> str:
    os.write(guest.stdin.fileno(), f"write -P {pattern} 0 {BLOCK_SIZE}\n".encode())
    return read_output(guest)


@contextlib.contextmanager
def run_guest(image_options: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["qemu-io", "--image-opts", image_options], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as guest:
        try:
            read_output(guest)
            yield guest
        finally:
            guest.kill()


def restart_relay(cluster: Cluster) -> None:
    os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGKILL)
    cluster.run("relay", "start")


def test_displaced_guests_stay_displaced_across_relay_restarts(cluster: Cluster) -> None:
    cluster.run("volume", "create", "vm", "--size", MIB)
    options = shlex.split(cluster.attach("vm", "--format=qemu"))[1]
    with run_guest(options) as first, run_guest(options) as second, run_guest(options) as third:
        assert "wrote" in write_pattern(first, 1)
        assert "wrote" in write_pattern(second, 2)
        restart_relay(cluster)
        assert "not permitted" in write_pattern(first, 3)
        assert "wrote" in write_pattern(second, 4)

        restart_relay(cluster)
        assert "wrote" in write_pattern(third, 5)
        assert "not permitted" in write_pattern(second, 6)
        assert "not permitted" in write_pattern(first, 7)
    assert Client(cluster.attach("vm")).read(0, 1) == b"\5"


def test_later_writer_displaces_a_guest_that_connected_after_it(cluster: Cluster) -> None:
    cluster.run("volume", "create", "vm", "--size", MIB)
    uri = attach_through_relay(cluster, "vm")
    later_writer, first_writer = Client(uri), Client(uri)
    first_writer.write(0, b"first")
    later_writer.write(0, b"later")
    with expect_nbd_error("EPERM"):
        first_writer.write(0, b"first")
    assert first_writer.read(0, 5) == b"later"


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_relay_does_not_restore_replaced_data(cluster: Cluster) -> None:
    uri = cluster.create_attached_volume("vm", "1M")
    guest = Client(attach_through_relay(cluster, "vm"))
    guest.write(0, generate_data(BLOCK_SIZE, 1))
    relay_pid = cluster.run_json("relay", "list")[0]["pid"]
    relay_port = re.search(rf":(\d+) .*pid={relay_pid},", run_tool("ss", "-Htnp"))[1]
    reader = Client(uri)
    data, zeros = generate_data(BLOCK_SIZE, 2), bytes(BLOCK_SIZE)
    with drop_matching_packets(f"tcp sport {NBD_PORT} tcp dport {relay_port}"):
        write = guest.begin_write(0, data)
        wait_until(lambda: reader.read(0, BLOCK_SIZE) == data, "the write is visible")
        discard = guest.handle.aio_trim(BLOCK_SIZE, 0)
        time.sleep(13)  # The relay reconnects after 10 s of silence.
    guest.wait_for_reply(write)
    guest.wait_for_reply(discard)
    assert_same_data(reader.read(0, BLOCK_SIZE), zeros)


def test_restarted_guest_can_discard_on_a_full_cluster(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER)
    size = write_until_full(Client(cluster.create_attached_volume("vm", GIB)), TIMEOUT_SECONDS)
    guest = Client(attach_through_relay(cluster, "vm"))
    try_write(guest, 2, GIB - 8 * MIB, 8 * MIB)
    assert get_outcome(guest, guest.handle.aio_trim(size, 0), TIMEOUT_SECONDS) == "ok"
