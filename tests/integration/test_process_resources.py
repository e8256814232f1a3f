"""Nodes that lack file descriptors, or whose predecessor still holds their port or disk."""

import contextlib
import fcntl
import os
import resource
import socket
import subprocess
import time

import nbd
import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_listeners import RPC_PORT

DESCRIPTOR_LIMIT = 256


def limit_descriptors(node):
    resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))


def count_descriptors(node):
    return len(os.listdir(f"/proc/{node['pid']}/fd"))


def test_nbd_connections_leave_descriptors_for_the_storage_nodes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    gateway = cluster.get_nodes()["gateway-0"]
    guest = Client(cluster.create_attached_volume("vm", MIB))
    tenant_uri = cluster.create_attached_volume("tenant", MIB)
    connections = [Client(tenant_uri).handle for _ in range(DESCRIPTOR_LIMIT // 2)]
    limit_descriptors(gateway)
    with contextlib.suppress(nbd.Error):  # A refusal is correct.
        while connections[-1].aio_is_ready():
            connections.append(handle := nbd.NBD())
            handle.aio_connect_uri(tenant_uri)
            while not handle.aio_is_ready() and handle.poll(3000):
                pass

    assert count_descriptors(gateway) <= DESCRIPTOR_LIMIT * 7 // 8
    guest.write(0, b"data")
    for name in cluster.get_node_names("storage"):
        cluster.kill_nodes(name)
        for _ in range(8):  # They would take the descriptors of the closed connections.
            connections.append(handle := nbd.NBD())
            handle.aio_connect_uri(tenant_uri)
        cluster.start_nodes(name)
        guest.write(0, b"data")
    connections.clear()
    assert Client(tenant_uri).read(0, 1) == b"\0"


def test_idle_connections_leave_a_metadata_node_descriptors(start_cluster):
    """It needs one to grow its file, and exits if that fails."""
    node = start_cluster(**SMALL_CLUSTER).get_nodes()["metadata-0"]
    limit_descriptors(node)
    with contextlib.ExitStack() as stack:
        for _ in range(2 * DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection((node["host"], RPC_PORT)))
            assert count_descriptors(node) < DESCRIPTOR_LIMIT - 8


@pytest.mark.parametrize("held_resource", ["port", "disk"])
def test_node_waits_for_what_its_killed_predecessor_holds(start_cluster, held_resource):
    cluster = start_cluster(**SMALL_CLUSTER)
    host = cluster.get_nodes()["storage-0"]["host"]
    cluster.kill_nodes("storage-0")

    def try_hold_resource():
        with contextlib.suppress(OSError):
            disk = open(cluster.directory / "storage-0/disk")
            fcntl.flock(disk, fcntl.LOCK_EX)
            return disk if held_resource == "disk" else socket.create_server((host, RPC_PORT))

    holder = wait_until(try_hold_resource, "the node has released it")
    with subprocess.Popen([BINARY, "run", "storage", "--config", "config/storage-0.toml"],
                          cwd=cluster.directory, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "node starting" in process.stderr.readline()
            time.sleep(0.3)
            holder.close()
            assert process.poll() is None, process.stderr.read()
            Client(cluster.create_attached_volume("vm", MIB)).write(0, b"needs all 11 nodes")
        finally:
            process.kill()
