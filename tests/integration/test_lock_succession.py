"""Which guest gets the ownership lock after a release or a handover."""

import contextlib
import subprocess
import sys

import pytest

from harness.client import Client, expect_nbd_error
from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, has_output, read_output, restart_relay,
                           run_guest, run_io, write_pattern)
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import wait_until
from test_guest_ownership import DELIVERY_SECONDS, has_waiter
from test_hypervisor_settings import attach_through_relay

THROTTLED_OWNER_PROGRAM = """
import nbd, sys
handle = nbd.NBD()
handle.connect_uri(sys.argv[1])
handle.pwrite(b"o" * 4096, 0)
for _ in range(2):
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(32 << 20)), 0)
while handle.poll(2000):
    pass
print(flush=True)
while True:
    handle.poll(-1)
"""


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 32 * MIB)
    return cluster


@pytest.fixture
def start_guest(cluster):
    """Starts a guest with `options`, by default those of a new client."""
    with contextlib.ExitStack() as stack:
        yield lambda options=None: stack.enter_context(
            run_guest(options or attach_for_qemu(cluster)))


def hand_over(cluster, client, expected_status=0):
    return cluster.run("volume", "handover", "vm", "--client", client,
                       expected_status=expected_status)


def stop_owner(cluster, guest, client):
    guest.kill()
    wait_until(lambda: not cluster.get_clients("vm")[client]["is_owner"], "the lock is released")


@pytest.mark.parametrize("is_started_first", [False, True])
def test_handover_does_not_unfence_an_earlier_guest_of_its_client(cluster, start_guest,
                                                                  is_started_first):
    options = attach_for_qemu(cluster)
    stale_guest = start_guest(options)
    assert "wrote" in write_pattern(stale_guest, 1)
    replacement = start_guest()
    hand_over(cluster, 1)
    assert "wrote" in write_pattern(replacement, 2)

    destination = start_guest(options) if is_started_first else None
    hand_over(cluster, 0)
    assert "not permitted" in write_pattern(stale_guest, 9)
    assert "wrote" in write_pattern(destination or start_guest(options), 3)


def test_handover_within_one_client_selects_the_idle_destination(cluster, start_guest):
    options = attach_for_qemu(cluster)
    source, destination, duplicate = (start_guest(options) for _ in range(3))
    assert "wrote" in write_pattern(source, 1)
    assert "2 guests" in hand_over(cluster, 0, expected_status=1).stderr
    duplicate.kill()
    wait_until(lambda: hand_over(cluster, 0, None).returncode == 0, "the duplicate is released")
    hand_over(cluster, 0)  # A repetition changes nothing.
    assert "not permitted" in write_pattern(source, 9)
    assert "wrote" in write_pattern(destination, 2)


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_waiting_duplicate_does_not_get_the_lock_in_a_migration(cluster, start_guest,
                                                                is_handed_over):
    source, duplicate, destination = (start_guest() for _ in range(3))
    assert "wrote" in write_pattern(source, 1)
    begin_write(duplicate, 9)
    wait_until(lambda: has_waiter(cluster), "the duplicate waits")
    stop_owner(cluster, source, 0)
    cluster.restart_gateways()
    assert "fail" not in run_io(destination, "read -P 1 0 4k")
    begin_write(destination, 2)
    assert not has_output(duplicate, DELIVERY_SECONDS)

    if is_handed_over:
        hand_over(cluster, 2)
        assert "not permitted" in read_output(duplicate)
    else:
        duplicate.kill()
    assert "wrote" in read_output(destination)
    assert "fail" not in run_io(destination, "read -P 2 0 4k")


def test_later_duplicate_does_not_get_the_lock_of_an_idle_migrated_guest(cluster, start_guest):
    source, destination = start_guest(), start_guest()
    assert "wrote" in write_pattern(source, 1)
    stop_owner(cluster, source, 0)
    duplicate = start_guest()
    begin_write(duplicate, 9)
    wait_until(lambda: has_waiter(cluster) or has_output(duplicate, 0), "the write arrives")
    assert "fail" not in run_io(destination, "read -P 1 0 4k")
    assert "wrote" in write_pattern(destination, 2)
    assert "not permitted" in read_output(duplicate)


@pytest.mark.parametrize("has_source_closed", [False, True])
def test_handover_fences_an_idle_migrated_guest(cluster, start_guest, has_source_closed):
    source, stale_guest = start_guest(), start_guest()
    assert "wrote" in write_pattern(source, 1)
    if has_source_closed:
        stop_owner(cluster, source, 0)
    options = attach_for_qemu(cluster)
    hand_over(cluster, 2)
    replacement = start_guest(options)
    assert "wrote" in write_pattern(replacement, 2)
    stop_owner(cluster, replacement, 2)
    assert "not permitted" in write_pattern(stale_guest, 9)


def test_idle_guest_that_has_exited_does_not_delay_the_next_owner(cluster, start_guest):
    source, reader = start_guest(), start_guest()
    assert "wrote" in write_pattern(source, 1)
    reader.kill()
    restart_relay(cluster, kills_store=True)
    source.kill()
    assert "wrote" in write_pattern(start_guest(), 2)


@pytest.mark.parametrize("restarts_relay", [False, True])
def test_two_connections_of_one_guest_do_not_write_in_turn(cluster, restarts_relay):
    uri = attach_through_relay(cluster, "vm")
    older, newer = Client(uri), Client(uri)
    older.write(0, b"older")
    if restarts_relay:
        restart_relay(cluster)
    newer.write(0, b"newer")
    if restarts_relay:
        restart_relay(cluster)
    with expect_nbd_error("EPERM"):
        older.write(0, b"older")
    assert older.read(0, 5) == b"newer"
    newer.write(0, b"again")


def test_additional_connection_after_a_lost_one_releases_nothing(cluster):
    uri = attach_through_relay(cluster, "vm")
    owner = Client(uri)
    owner.write(0, b"owner")
    restart_relay(cluster, kills_store=True)
    Client(uri).disconnect()
    duplicate = Client(cluster.attach("vm"))
    cookie = duplicate.begin_write(0, b"other")
    assert get_outcome(duplicate, cookie, 3 * DELIVERY_SECONDS) == "timeout"

    owner = Client(uri)
    owner.write(0, b"again")
    owner.disconnect()
    Client(cluster.attach("vm")).write(0, b"later")


def test_new_client_takes_over_from_a_crashed_owner_whose_write_is_throttled(cluster):
    cluster.run("volume", "limit", "vm", "--bandwidth", "1M")
    with subprocess.Popen([sys.executable, "-c", THROTTLED_OWNER_PROGRAM, cluster.attach("vm")],
                          stdout=subprocess.PIPE) as owner:
        owner.stdout.readline()
        owner.kill()
    successor = Client(cluster.attach("vm"))
    wait_until(lambda: cluster.get_clients("vm")[0]["is_disconnected"], "the close is detected")
    cluster.run("volume", "limit", "vm", "--bandwidth", 0)
    successor.write(0, b"successor")
