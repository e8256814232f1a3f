"""First writes after a relay or its guest was paused or restarted."""

import os
import select
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.qemu_process import run_qemu
from harness.releases import RELEASE_DIRECTORY
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS
from test_hypervisor_settings import attach_through_relay
from test_relay_writers import read_output, restart_relay, run_guest, write_pattern
from test_replaced_relay import attach_for_qemu, begin_write, pause_process


def test_resent_write_of_a_guest_that_was_paused_in_its_handshake(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    with run_guest(attach_for_qemu(cluster)) as destination:
        os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGKILL)
        begin_write(destination, 1)
        time.sleep(0.5)
        source.write(0, b"source")
        cluster.pause_nodes("gateway-0")
        cluster.run("relay", "start")
        time.sleep(3)  # The destination has reconnected, and awaits the reply to GO.
        with pause_process(destination.pid):
            cluster.resume_nodes("gateway-0")
            time.sleep(3)
        output = read_output(destination)

        assert source.read(0, 6) == b"source", output


@pytest.mark.previous_release
def test_source_reconnects_to_a_new_relay_during_a_migration(start_cluster, relay_directory,
                                                             monkeypatch):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    binary = RELEASE_DIRECTORY / "0.2.0/caldera"
    if not binary.exists():
        pytest.skip(f"{binary} does not exist")
    arguments = subprocess.run([binary, "relay", "add", "--format=qemu"], text=True, check=True,
                               input=cluster.attach("vm"), stdout=subprocess.PIPE).stdout
    with run_guest(arguments.split()[1].strip("'")) as source:
        assert "wrote" in write_pattern(source, 1)
        with monkeypatch.context() as other_host:
            other_host.setenv("CALDERA_RELAY_DIRECTORY", str(relay_directory / "host"))
            destination = Client(attach_through_relay(cluster, "vm"))
            [destination_relay] = cluster.run_json("relay", "list")
        try:
            destination.read(0, 1)
            restart_relay(cluster)
            begin_write(source, 2)

            assert select.select([source.stdout], [], [], TIMEOUT_SECONDS)[0], "the source hangs"
            assert "wrote" in read_output(source)
        finally:
            os.kill(destination_relay["pid"], signal.SIGKILL)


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


def test_destination_writes_long_after_its_reconnection(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    with run_guest(attach_for_qemu(cluster)) as destination:
        restart_relay(cluster)
        os.write(destination.stdin.fileno(), b"map\n")
        assert "at offset 0" in read_output(destination)
        time.sleep(3)
        source.write(0, b"last")
        source.handle.shutdown()
        time.sleep(2)

        output = write_pattern(destination, 1)
        assert "wrote" in output, output
