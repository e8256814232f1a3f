"""A reader that closes a relay's socket without DISC, and whose process continues."""

import os
import socket
import time

import pytest

from harness.client import Client, expect_nbd_error
from harness.cluster import MIB
from harness.relay import attach_for_qemu, begin_write, has_output, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS
from test_guest_ownership import DELIVERY_SECONDS
from test_hypervisor_settings import attach_through_relay


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    return cluster


def check_guest_restarts(options: str) -> None:
    with run_guest(options) as guest:
        assert "wrote" in write_pattern(guest, 1)
    with run_guest(options) as guest:
        begin_write(guest, 2)
        assert has_output(guest, TIMEOUT_SECONDS), "the only open guest waits for the closed reader"


@pytest.mark.parametrize("disconnect_flags", [[True], [False], [False, True]])
def test_guest_restarts_after_a_reader_has_closed(cluster, disconnect_flags):
    options = attach_for_qemu(cluster)
    uri = attach_through_relay(cluster, "vm")
    for sends_disconnect in disconnect_flags:
        reader = Client(uri)
        reader.read(0, 512)
        if sends_disconnect:
            reader.disconnect()
        del reader

    check_guest_restarts(options)


def test_guest_restarts_after_a_half_close(cluster):
    options = attach_for_qemu(cluster)
    reader = Client(attach_through_relay(cluster, "vm"))
    reader.read(0, 512)

    with socket.socket(fileno=os.dup(reader.handle.aio_get_fd())) as connection:
        connection.shutdown(socket.SHUT_WR)
        connection.settimeout(TIMEOUT_SECONDS)
        assert connection.recv(1) == b""
    del reader

    check_guest_restarts(options)


def test_guest_restarts_after_a_close_in_an_outage_and_a_relay_restart(cluster):
    options = attach_for_qemu(cluster)
    reader = Client(attach_through_relay(cluster, "vm"))
    reader.read(0, 512)

    cluster.kill_nodes("gateway-0")
    del reader
    time.sleep(DELIVERY_SECONDS)
    cluster.run("relay", "restart")
    cluster.start_nodes("gateway-0")

    check_guest_restarts(options)


def test_idle_guest_stays_fenced_after_its_close(cluster):
    uri = attach_through_relay(cluster, "vm")
    stale_guest = Client(uri)
    replacement = Client(cluster.attach("vm"))
    cluster.run("volume", "handover", "vm", "--client", 1)
    replacement.write(0, b"new")
    replacement.disconnect()

    del stale_guest
    time.sleep(DELIVERY_SECONDS)  # A release would remove the fence in this time.

    with expect_nbd_error("EPERM"):
        Client(uri).write(0, b"old")
