"""The closes without DISC after which a relay keeps the registration of a running reader."""

import os
import socket
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay import attach_for_qemu, begin_write, has_output, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS
from test_guest_ownership import DELIVERY_SECONDS
from test_hypervisor_settings import attach_through_relay

WRITE_TIMEOUT_SECONDS = 10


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
        check_promise(has_output(guest, WRITE_TIMEOUT_SECONDS),
                      "the only open guest waits for the closed reader")


@expect_failure("the relay counts its reply to a half-close as its own close", is_strict=True)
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


@expect_failure("a restarted relay does not repeat the withdrawal")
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
