"""A relay's guest waits for an instance whose close the holder has not recorded."""

import json
import os
import socket
import struct

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.relay import (QemuIo, attach_for_qemu, begin_write, get_relay, has_output,
                           pause_process, read_output, run_guest, write_pattern)
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_default_failover import check_guest_is_served_by, start_guest
from test_owner_without_relay import add_relay
from test_relay_upgrade import upgrade_cluster

WRITE_TIMEOUT_SECONDS = 5


def check_write_needs_no_handover(cluster: Cluster, guest: QemuIo, client: int) -> None:
    """If the write of `guest` waits, first asserts that a handover to `client` completes it."""
    begin_write(guest, 2)
    has_completed = has_output(guest, WRITE_TIMEOUT_SECONDS)
    if not has_completed:
        cluster.run("volume", "handover", "vm", "--client", client)
    assert "wrote" in read_output(guest)
    check_promise(has_completed, "the only guest's write waits for a handover")


@pytest.mark.previous_release
@expect_failure("instance 0 remains the owner, and is not listed as disconnected", is_strict=True)
def test_guest_restarts_after_the_upgrade_of_its_relay(scratch_directory, relay_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        cluster, options = Cluster(old_cluster.directory), attach_for_qemu(old_cluster)
        writers_path = relay_directory / f"{get_relay(old_cluster)['name']}.writers"
        with run_guest(options) as guest:
            upgrade_cluster(cluster)
            assert "wrote" in write_pattern(guest, 1)
            cluster.kill_nodes("gateway-0")
            # If the old relay saw the close before the exit, it would keep the guest's record, and
            # the new relay would release the lock.
            with pause_process(get_relay(old_cluster)["pid"]):
                guest.kill()
                guest.wait()
        wait_until(lambda: not json.loads(writers_path.read_text())["open_guests"],
                   "the old relay removes the guest's record")
        cluster.start_nodes("gateway-0")

        cluster.run("relay", "restart")

        with run_guest(options) as guest:
            check_write_needs_no_handover(cluster, guest, client=0)


@expect_failure("a handover to the owner's client designates no guest", is_strict=True)
def test_handover_precedes_the_guest_with_the_uri_of_a_dead_owner(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    owner = Client(uri)
    owner.write(0, b"owner")
    cluster.kill_nodes("gateway-0")
    del owner
    cluster.start_nodes("gateway-0")

    cluster.run("volume", "handover", "vm", "--client", 0)

    with run_guest(add_relay(uri)) as guest:
        check_write_needs_no_handover(cluster, guest, client=0)


@expect_failure("a forwarded waiter's reset looks like the exit of its forwarder", is_strict=True)
def test_guest_migrates_after_the_reset_of_a_forwarded_waiter(start_cluster, relay_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    source = start_guest(cluster, relay_directory)
    cluster.run("volume", "move", "vm", "--gateway", "gateway-1")
    check_guest_is_served_by(cluster, source, "gateway-1")
    waiter = Client(cluster.attach("vm"))
    waiter.begin_write(0, b"waiter")
    wait_until(lambda: cluster.get_clients("vm")[1]["is_waiting"], "the direct client waits")
    with socket.socket(fileno=os.dup(waiter.handle.aio_get_fd())) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    del waiter

    with run_guest(attach_for_qemu(cluster)) as destination:
        source.disconnect()
        check_write_needs_no_handover(cluster, destination, client=2)
