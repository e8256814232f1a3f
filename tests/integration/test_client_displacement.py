"""A client that another has replaced cannot take the volume back."""

import nbd
import pytest

from harness.client import Client, expect_nbd_error
from harness.cluster import Cluster
from harness.qemu_disk import open_qemu_disk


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
