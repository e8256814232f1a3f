"""A relay is killed while a guest opens a connection, at its start or in an online resize."""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER
from test_relay_writers import restart_relay

NEW_NODE = "new"


def add_second_connection(cluster, guest, arguments):
    """The first step of `guest resize`."""
    guest.run_command("blockdev-add", {
        "driver": "nbd", "node-name": NEW_NODE, "reconnect-delay": 3600,
        "export": re.search(r"export=(\d+)", arguments)[1],
        "server": {"type": "unix", "path": cluster.run_json("relay", "list")[0]["socket"]}})


def reconnect_and_delete_node(guest, name):
    assert not guest.run_command("human-monitor-command",
                                 {"command-line": f'qemu-io {name} "read -q 0 4k"'})
    guest.run_command("blockdev-del", {"node-name": name})


@pytest.mark.parametrize("is_resized", [False, True])
def test_only_guest_writes_after_an_early_relay_kill(start_cluster, is_resized):
    cluster = start_cluster(**SMALL_CLUSTER)
    previous_writer = Client(cluster.create_attached_volume("vm", MIB))
    previous_writer.write(0, b"old")
    cluster.run("volume", "detach", "vm", "--force")
    arguments = cluster.attach("vm", "--format=qemu")
    relay_pid = cluster.run_json("relay", "list")[0]["pid"]
    with ThreadPoolExecutor() as executor, run_qemu(arguments) as guest:
        if is_resized:
            time.sleep(1)
            cluster.run("volume", "resize", "vm", "--size", 2 * MIB)
            cluster.run("guest", "resize", "--qmp", guest.qmp_path)
        os.kill(relay_pid, signal.SIGKILL)
        write = executor.submit(guest.run_io, "write 0 4k")
        time.sleep(1)
        cluster.run("relay", "start")

        assert "wrote" in write.result()


@pytest.mark.parametrize("is_added_before_kill", [False, True])
def test_guest_stays_displaced_after_closing_one_of_two_connections(start_cluster,
                                                                    is_added_before_kill):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    arguments = cluster.attach("vm", "--format=qemu")
    with run_qemu(arguments) as guest, run_qemu(arguments) as replacement:
        assert "wrote" in guest.run_io("write -P 1 0 4k")
        assert "wrote" in replacement.run_io("write -P 2 0 4k")
        if is_added_before_kill:
            add_second_connection(cluster, guest, arguments)
        restart_relay(cluster)
        if not is_added_before_kill:
            add_second_connection(cluster, guest, arguments)
        reconnect_and_delete_node(guest, NEW_NODE)

        assert "not permitted" in guest.run_io("write -P 3 0 4k")
        assert not replacement.run_io("read -q -P 2 0 4k")
        assert "wrote" in replacement.run_io("write 0 4k")


def test_outdated_write_is_refused_beside_an_idle_connection(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    arguments = cluster.attach("vm", "--format=qemu")
    with ThreadPoolExecutor() as executor, run_qemu(arguments) as guest:
        add_second_connection(cluster, guest, arguments)
        os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGKILL)
        guest.run_io("aio_write -q 0 4k")
        output = executor.submit(guest.run_io, "aio_flush")
        time.sleep(1)
        source.write(0, b"source")
        cluster.run("relay", "start")
        output.result()

        assert source.read(0, 6) == b"source"
        source.write(0, b"next")
