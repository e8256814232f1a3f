"""Migrations of QEMU, and their interaction with `guest resize`."""

import os
import re
import select
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.qemu_process import format_direct_drive, run_qemu
from harness.relay import attach_for_qemu, get_relay, restart_relay, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@pytest.mark.parametrize("has_written", [False, True])
@pytest.mark.parametrize("is_direct", [False, True])
def test_guest_migrates_back_without_a_new_attach(start_cluster, has_written, is_direct):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    first_host = attach_for_qemu(cluster)
    with run_guest(first_host) as guest:
        assert not has_written or "wrote" in write_pattern(guest, 1)
    arguments = (format_direct_drive(cluster.attach("vm")) if is_direct
                 else cluster.attach("vm", "--format=qemu"))
    with run_qemu(arguments) as source, run_guest(first_host) as destination:
        restart_relay(cluster, kills_store=True)
        assert "wrote" in source.run_io("write 0 4k")
        source.process.terminate()
        assert "wrote" in write_pattern(destination, 3)


def resize_once_alone(cluster, guest):
    wait_until(lambda: cluster.run("guest", "resize", "--qmp", guest.qmp_path,
                                   expected_status=None).returncode == 0, "the source has closed")


def test_resize_is_refused_while_a_destination_waits(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination):
        cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
        result = cluster.run("guest", "resize", "--qmp", source.qmp_path, expected_status=1)
        assert "migration" in result.stderr
        assert "wrote" not in source.run_io("write -P 7 24M 4k")
        assert "wrote" in source.run_io("write 0 4k")
        source.start_slow_migration(destination)
        source.finish_migration(destination)

        source.process.terminate()
        resize_once_alone(cluster, destination)
        assert "wrote" in destination.run_io("write -P 7 24M 4k")
    assert Client(cluster.attach("vm")).read(24 * MIB, 1) == b"\7"


def test_resize_of_a_guest_that_has_not_written_is_refused_while_a_destination_waits(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    Client(cluster.create_attached_volume("vm", 16 * MIB)).write(0, b"on an earlier host")
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination):
        cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
        result = cluster.run("guest", "resize", "--qmp", source.qmp_path, expected_status=1)
        assert "migration" in result.stderr
        source.start_slow_migration(destination)
        source.finish_migration(destination)

        source.process.terminate()
        resize_once_alone(cluster, destination)
        assert "wrote" in destination.run_io("write -P 7 24M 4k")


def forward_monitor(listener, guest, relay_pid):
    """Surrounds the first blockdev-reopen with two writes of `guest`, and pauses its relay."""
    output = None
    with listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
        server.connect(str(guest.qmp_path))
        while True:
            if server in select.select([client, server], [], [])[0]:
                client.sendall(server.recv(1 << 20))
            elif not (request := client.recv(1 << 20)):
                return output
            elif b"blockdev-reopen" in request and output is None:
                os.kill(relay_pid, signal.SIGSTOP)
                guest.run_io("aio_write -q 0 4k")
                server.sendall(request)
                time.sleep(1)
                os.kill(relay_pid, signal.SIGCONT)
                select.select([server], [], [])
                output = guest.run_io("write 0 4k")
            else:
                server.sendall(request)


def test_only_guest_writes_after_a_relay_pause_during_its_resize(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as guest,
          socket.socket(socket.AF_UNIX) as listener, ThreadPoolExecutor() as executor):
        assert "wrote" in guest.run_io("write 0 4k")
        cluster.run("volume", "resize", "vm", "--size", 2 * MIB)
        proxy_path = guest.qmp_path.with_name("proxy")
        listener.bind(str(proxy_path))
        listener.listen()
        proxy = executor.submit(forward_monitor, listener, guest,
                                cluster.run_json("relay", "list")[0]["pid"])
        cluster.run("guest", "resize", "--qmp", proxy_path)

        outputs = [proxy.result(), guest.run_io("write 0 4k")]
        assert all("wrote" in output for output in outputs), outputs


def add_second_connection(cluster, guest, arguments):
    """The first step of `guest resize`."""
    guest.run_command("blockdev-add", {
        "driver": "nbd", "node-name": "new", "reconnect-delay": 3600,
        "export": re.search(r"export=(\d+)", arguments)[1],
        "server": {"type": "unix", "path": get_relay(cluster)["socket"]}})


@pytest.mark.parametrize("is_added_before_kill", [False, True])
def test_guest_stays_fenced_after_closing_one_of_two_connections(start_cluster,
                                                                 is_added_before_kill):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    arguments = cluster.attach("vm", "--format=qemu")
    with run_qemu(arguments) as guest:
        assert "wrote" in guest.run_io("write -P 1 0 4k")
        [attachment] = cluster.run_json("volume", "attach", "vm")
        cluster.run("volume", "handover", "vm", "--client", attachment["client"])
        replacement = Client(attachment["uri"])
        replacement.write(0, b"\2" * 512)
        replacement.handle.shutdown()
        if is_added_before_kill:
            add_second_connection(cluster, guest, arguments)
        restart_relay(cluster, kills_store=True)
        if not is_added_before_kill:
            add_second_connection(cluster, guest, arguments)
        assert not guest.run_command("human-monitor-command",
                                     {"command-line": 'qemu-io new "read -q 0 4k"'})
        guest.run_command("blockdev-del", {"node-name": "new"})
        assert "not permitted" in guest.run_io("write -P 3 0 4k")
        cluster.run("guest", "resize", "--qmp", guest.qmp_path)
        assert "not permitted" in guest.run_io("write -P 3 0 4k")
        assert not guest.run_io("read -q -P 2 0 512")
