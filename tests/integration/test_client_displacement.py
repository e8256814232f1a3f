"""A client that another has replaced cannot take the volume back."""

import os
import socket
import time

import nbd
import pytest

from harness.client import BLOCK_SIZE, Client, expect_nbd_error
from harness.cluster import MIB, Cluster
from harness.load import run_tool
from harness.qemu_disk import open_qemu_disk
from harness.releases import run_release
from test_relay_claims import write_in_new_process


def test_writer_displaces_an_earlier_client_that_has_lost_its_connection(cluster: Cluster) -> None:
    unused_uri = cluster.create_attached_volume("vm", "1M")
    old_uri = cluster.attach("vm")
    Client(old_uri).read(0, 3)
    cluster.restart_gateways()

    replacement = Client(cluster.attach("vm"))
    replacement.write(0, b"new")
    with expect_nbd_error("EPERM"):
        Client(old_uri).write(0, b"old")
    assert replacement.read(0, 3) == b"new"
    replacement.write(0, b"new")

    cluster.restart_gateways()
    Client(unused_uri).write(0, b"unused")


def test_displacement_during_a_large_write_closes_the_connection(cluster: Cluster) -> None:
    old_writer = Client(cluster.create_attached_volume("vm", "32M"))
    new_writer = Client(cluster.attach("vm"))
    with socket.socket(fileno=os.dup(old_writer.handle.aio_get_fd())) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BLOCK_SIZE)
    cookie = old_writer.begin_write(0, b"o" * (32 * MIB))
    # libnbd sends the payload only while it is polled.
    assert old_writer.poll_until(lambda: new_writer.read(0, 1) == b"o")
    new_writer.write(0, b"new")

    with pytest.raises(nbd.Error):
        old_writer.wait_for_reply(cookie)
    assert old_writer.handle.aio_is_dead() or old_writer.handle.aio_is_closed()
    assert (new_writer.read(0, 3), new_writer.read(31 * MIB, 1)) == (b"new", b"\0")


def test_displaced_client_cannot_edit_its_number(cluster: Cluster) -> None:
    cluster.create_attached_volume("vm", "1M")
    old_uri = cluster.attach("vm")
    Client(old_uri).write(0, b"old")
    writer = Client(cluster.attach("vm"))
    writer.write(0, b"new")

    prefix, number, secret = old_uri.rsplit("-", 2)
    for edited_number in (f"{int(number) + 1}-", f"{int(number) - 1}-", "2-", ""):
        with pytest.raises(nbd.Error, match="policy"):
            Client(f"{prefix}-{edited_number}{secret}")
    writer.write(0, b"new")


def test_paused_gateway_drops_the_first_write_of_a_client_that_has_exited(cluster: Cluster) -> None:
    source = Client(cluster.create_attached_volume("vm", "1M", "--gateway", "gateway-0"))
    dead_destination, destination = Client(cluster.attach("vm")), Client(cluster.attach("vm"))
    source.write(0, b"source")
    cluster.pause_nodes("gateway-0")
    dead_destination.begin_write(0, b"dead")
    del dead_destination
    cluster.resume_nodes("gateway-0")
    for _ in range(20):
        source.write(0, b"source")

    with open_qemu_disk(cluster.attach("vm"), source.read_all()) as qemu_destination:
        source.write(0, b"source")
        destination.write(0, b"libnbd")
        qemu_destination.write_and_verify()
    with expect_nbd_error("EPERM"):
        destination.write(0, b"libnbd")


@pytest.mark.previous_release
@pytest.mark.parametrize("inspects_first", [False, True])
def test_unused_uri_survives_a_later_writer_before_finalization(scratch_directory, inspects_first):
    with run_release("0.2.0", scratch_directory) as old:
        new = Cluster(old.directory)
        new.restart_gateways()
        new.run("node", "wait", *new.get_node_names("gateway"))
        guest_uri = new.create_attached_volume("vm", MIB)
        fill_uri = new.attach("vm")
        if inspects_first:
            run_tool("nbdinfo", "--size", fill_uri)
            time.sleep(35)  # The gateway closes an idle volume after 30 s.
        assert "wrote" in write_in_new_process(fill_uri, 1)
        assert "wrote" in write_in_new_process(guest_uri, 2)
