"""A fenced client without a relay cannot take the volume back."""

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
from harness.relay import write_in_new_process
from harness.scenarios import get_outcome
from harness.waiting import TIMEOUT_SECONDS, wait_until


def attach_new_owner(cluster: Cluster) -> str:
    [attachment] = cluster.run_json("volume", "attach", "vm")
    cluster.run("volume", "handover", "vm", "--client", attachment["client"])
    return attachment["uri"]


def fence_client(cluster: Cluster, owner: Client, client: Client, data: bytes) -> None:
    """One write of `data` by `owner` must fail the waiting write of `client`."""
    cookie = client.begin_write(0, b"old")
    wait_until(lambda: any(info["is_waiting"] for info in cluster.get_clients("vm").values()),
               "the write waits")
    assert owner.read(0, len(data)) == data
    owner.write(0, data)
    assert get_outcome(client, cookie, TIMEOUT_SECONDS) == "EPERM"


def test_owner_fences_an_earlier_client_that_has_lost_its_connection(cluster: Cluster) -> None:
    unused_uri = cluster.create_attached_volume("vm", "1M")
    old_uri = cluster.attach("vm")
    Client(old_uri).read(0, 3)
    cluster.restart_gateways()

    replacement = Client(cluster.attach("vm"))
    replacement.write(0, b"new")
    fence_client(cluster, replacement, Client(old_uri), b"new")
    assert replacement.read(0, 3) == b"new"
    replacement.write(0, b"new")
    replacement.handle.shutdown()

    cluster.restart_gateways()
    with expect_nbd_error("EPERM"):
        Client(old_uri).write(0, b"old")
    Client(unused_uri).write(0, b"unused")


def test_handover_during_a_large_write_closes_the_connection(cluster: Cluster) -> None:
    old_writer = Client(cluster.create_attached_volume("vm", "32M"))
    reader = Client(cluster.attach("vm"))
    with socket.socket(fileno=os.dup(old_writer.handle.aio_get_fd())) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BLOCK_SIZE)
    cookie = old_writer.begin_write(0, b"o" * (32 * MIB))
    # libnbd sends the payload only while it is polled.
    assert old_writer.poll_until(lambda: reader.read(0, 1) == b"o")
    new_writer = Client(attach_new_owner(cluster))
    new_writer.write(0, b"new")

    with pytest.raises(nbd.Error):
        old_writer.wait_for_reply(cookie)
    assert old_writer.handle.aio_is_dead() or old_writer.handle.aio_is_closed()
    assert (new_writer.read(0, 3), new_writer.read(31 * MIB, 1)) == (b"new", b"\0")


def test_fenced_client_cannot_edit_its_number(cluster: Cluster) -> None:
    cluster.create_attached_volume("vm", "1M")
    old_uri = cluster.attach("vm")
    Client(old_uri).write(0, b"old")
    writer = Client(attach_new_owner(cluster))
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
        source.handle.shutdown()
        assert destination.read(0, 6) == b"source"
        destination.write(0, b"libnbd")
        destination.handle.shutdown()
        qemu_destination.write_and_verify()


@pytest.mark.parametrize("successor_count", [1, 16, 100])
def test_unused_uri_survives_a_later_writer(cluster: Cluster, successor_count: int) -> None:
    unused_uri = cluster.create_attached_volume("vm", MIB)
    for _ in range(successor_count):
        cluster.attach("vm")
    later_uri = cluster.attach("vm")
    Client(later_uri).read(0, 4)
    cluster.restart_gateways()
    later_client = Client(later_uri)
    later_client.write(0, b"data")
    later_client.handle.shutdown()

    Client(unused_uri).write(0, b"unused")


@pytest.mark.previous_release
@pytest.mark.parametrize("inspects_first", [False, True])
def test_unused_uri_survives_a_later_writer_before_finalization(scratch_directory, inspects_first):
    with run_release("0.3.0", scratch_directory) as old:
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
