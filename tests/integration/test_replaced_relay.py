"""Guests whose relay is removed, restarted or paused while another client writes."""

import contextlib
import os
import select
import shlex
import signal
import socket
import time
from pathlib import Path

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.scenarios import SMALL_CLUSTER, get_outcome, try_write
from harness.waiting import wait_until
from test_hypervisor_settings import attach_through_relay
from test_relay_writers import read_output, restart_relay, run_guest, write_pattern

MAX_QEMU_RECONNECT_SECONDS = 10
MAX_QEMU_REQUEST_COUNT = 16
UNSTABLE_VERSION = 2**64 - 1


def attach_for_qemu(cluster):
    return shlex.split(cluster.attach("vm", "--format=qemu"))[1]


def begin_write(guest, pattern):
    os.write(guest.stdin.fileno(), f"write -P {pattern} 0 {BLOCK_SIZE}\n".encode())


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(0.2)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("is_removed", [False, True])
def test_displaced_guest_stays_displaced_after_its_relay_is_removed(start_cluster, is_removed):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as old_guest:
        assert "wrote" in write_pattern(old_guest, 1)
        other_host = Client(cluster.attach("vm"))
        other_host.write(0, b"\2" * BLOCK_SIZE)
        assert "not permitted" in write_pattern(old_guest, 3)
        (relay,) = cluster.run_json("relay", "list")
        if is_removed:
            cluster.run("relay", "remove", relay["name"], "--force")
        else:
            os.kill(relay["pid"], signal.SIGKILL)
        begin_write(old_guest, 4)
        time.sleep(3.5)
        with run_guest(attach_for_qemu(cluster)) as new_guest:
            assert "wrote" in write_pattern(new_guest, 5)
            time.sleep(MAX_QEMU_RECONNECT_SECONDS)

            pattern, output = other_host.read(0, 1)[0], write_pattern(new_guest, 6)
            assert pattern == 5 and "wrote" in output


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_first_write_of_an_exited_client_in_a_paused_relay(start_cluster, sends_disconnect):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    destination = Client(attach_through_relay(cluster, "vm"))
    with pause_process(cluster.run_json("relay", "list")[0]["pid"]):
        destination.begin_write(0, b"stale!")
        if sends_disconnect:
            destination.handle.aio_disconnect()
        del destination
        time.sleep(3)
        source.write(0, b"source")
    time.sleep(2)

    data, outcome = source.read(0, 6), try_write(source, 10)
    assert (data, outcome) == (b"source", "ok")


@pytest.mark.parametrize("node", ["gateway", "relay"])
def test_resent_first_write_does_not_overwrite_a_resumed_source(start_cluster, node):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    Client(source_uri).write(0, b"before")
    with run_guest(attach_for_qemu(cluster)) as destination:
        relay_pid = cluster.run_json("relay", "list")[0]["pid"]
        if node == "relay":
            os.kill(relay_pid, signal.SIGKILL)
            begin_write(destination, 1)
            time.sleep(3)
            Client(source_uri).write(0, b"source")
            cluster.run("relay", "start")
        else:
            cluster.kill_nodes("gateway-0")
            begin_write(destination, 1)
            time.sleep(3)
            with pause_process(relay_pid):
                cluster.start_nodes("gateway-0")
                Client(source_uri).write(0, b"source")
        time.sleep(MAX_QEMU_RECONNECT_SECONDS)

    data = Client(source_uri).read(0, 6)
    assert data == b"source"


@pytest.mark.parametrize("fault", ["pause", "restart", "removal"])
def test_first_write_succeeds_after_a_relay_fault_without_another_writer(start_cluster, fault):
    cluster = start_cluster(**SMALL_CLUSTER)
    Client(cluster.create_attached_volume("vm", MIB)).write(0, b"before")
    with run_guest(attach_for_qemu(cluster)) as guest:
        (relay,) = cluster.run_json("relay", "list")
        writers_path = Path(relay["socket"]).with_suffix(".writers")
        wait_until(lambda: str(UNSTABLE_VERSION) not in writers_path.read_text(),
                   "the relay has stored the version")
        if fault == "pause":
            with pause_process(relay["pid"]):
                begin_write(guest, 1)
                time.sleep(3)
        else:
            os.kill(relay["pid"], signal.SIGKILL)
            if fault == "removal":
                cluster.run("relay", "remove", relay["name"], "--force")
            begin_write(guest, 1)
            time.sleep(1)
            attach_for_qemu(cluster)

        assert "wrote" in read_output(guest)


def test_resent_first_write_does_not_displace_a_source_on_the_same_relay(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with (run_guest(attach_for_qemu(cluster)) as source,
          run_guest(attach_for_qemu(cluster)) as destination):
        assert "wrote" in write_pattern(source, 1)
        os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGSTOP)
        begin_write(destination, 2)
        time.sleep(1)
        with pause_process(destination.pid):
            restart_relay(cluster)
            assert "wrote" in write_pattern(source, 3)

        assert "not permitted" in read_output(destination)
        assert "wrote" in write_pattern(source, 4)


def test_first_write_in_a_briefly_paused_relay_does_not_replace_a_later_one(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    destination = Client(attach_through_relay(cluster, "vm"))
    with pause_process(cluster.run_json("relay", "list")[0]["pid"]):
        cookie = destination.begin_write(0, b"stale!")
        time.sleep(0.8)
        source.write(0, b"source")

    assert (get_outcome(destination, cookie, 20), source.read(0, 6)) == ("EPERM", b"source")


@pytest.mark.skipif(not CAN_PARTITION, reason="nftables needs root")
@pytest.mark.parametrize("source_writes, read_size",
                         [(False, BLOCK_SIZE), (True, BLOCK_SIZE), (True, 2 * MIB)])
def test_first_write_that_qemu_queued_behind_reads(start_cluster, source_writes, read_size):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", 64 * MIB))
    source.write(0, b"before")
    with socket.socket(fileno=os.dup(source.handle.aio_get_fd())) as source_socket:
        (host, port), source_port = source_socket.getpeername(), source_socket.getsockname()[1]
    with run_guest(attach_for_qemu(cluster)) as destination:
        def run_command(command):
            os.write(destination.stdin.fileno(), f"{command}\n".encode())
            return read_output(destination)

        with drop_matching_packets(f"ip daddr {host} tcp dport {port} tcp sport != {source_port}"):
            for index in range(1, MAX_QEMU_REQUEST_COUNT + 1):
                run_command(f"aio_read -q {index * read_size} {read_size}")
            run_command(f"aio_write -q -P 1 0 {BLOCK_SIZE}")
            time.sleep(3)
            if source_writes:
                source.write(0, b"source")
            time.sleep(2)
        is_refused = "not permitted" in run_command("aio_flush")

    expected = b"source" if source_writes else b"\1" * 6
    assert (is_refused, source.read(0, 6)) == (source_writes, expected)


def test_guest_that_another_uri_displaced_gets_eperm_after_a_relay_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        Client(cluster.attach("vm")).write(0, b"other")
        restart_relay(cluster)
        begin_write(guest, 2)

        assert select.select([guest.stdout], [], [], 30)[0], "the write has no reply"
        assert "not permitted" in read_output(guest)
