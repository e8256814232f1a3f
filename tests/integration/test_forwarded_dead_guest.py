"""The queued writes of a killed guest that used a relay."""

import multiprocessing
import os
import signal
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import attach_through_tunnel, run_routed_group

WRITE_COUNT = 16  # The queue depth of QEMU's NBD client.


def begin_writes(guest, write_count=WRITE_COUNT):
    for index in range(write_count):
        guest.begin_write(index * BLOCK_SIZE, b"o" * BLOCK_SIZE)
    guest.poll_until(lambda: False, 0.3)


def run_old_guest(uri, barrier):
    guest = Client(uri)
    guest.write(0, b"o" * BLOCK_SIZE)
    barrier.wait()
    barrier.wait()
    begin_writes(guest, 128)
    os.kill(os.getpid(), signal.SIGKILL)


def count_written_blocks(client):
    return client.read(0, WRITE_COUNT * BLOCK_SIZE).count(b"o") // BLOCK_SIZE


@pytest.mark.parametrize("member", ["gateway-0", "gateway-1"])
def test_unstarted_writes_of_a_killed_guest_are_dropped(start_cluster, member):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        cluster.run("volume", "limit", "vm", "--iops", 1)
        reader = Client(cluster.attach("vm"))
        route_to(member)
        guest = Client(attach_through_tunnel(cluster, "vm"))
        begin_writes(guest)
        del guest
        time.sleep(WRITE_COUNT + 2)  # Long enough for all writes.

        assert count_written_blocks(reader) < WRITE_COUNT


@pytest.mark.parametrize("member", ["gateway-0", "gateway-1"])
def test_forwarded_killed_guest_does_not_displace_its_replacement(start_cluster, member):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        cluster.run("volume", "limit", "vm", "--iops", 20)
        Client(cluster.attach("vm")).read(0, MIB)
        route_to(member)
        context = multiprocessing.get_context("spawn")
        barrier = context.Barrier(2, timeout=TIMEOUT_SECONDS)
        old_guest = context.Process(target=run_old_guest, daemon=True,
                                    args=(attach_through_tunnel(cluster, "vm"), barrier))
        old_guest.start()
        barrier.wait()
        replacement = Client(attach_through_tunnel(cluster, "vm"))
        time.sleep(2.5)
        route_to("storage-0")  # The group's address refuses connections.
        barrier.wait()
        old_guest.join()
        time.sleep(1)
        cookie = replacement.begin_write(0, b"new")
        time.sleep(3)
        route_to("gateway-0")

        outcome = get_outcome(replacement, cookie, TIMEOUT_SECONDS)
        assert outcome == "ok"
        time.sleep(2)
        assert replacement.read(0, 3) == b"new"
        replacement.write(0, b"new")
