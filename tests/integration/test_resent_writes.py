"""Writes to a shared attachment that a relay resends."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, MIB
from harness.load import run_tool
from harness.relay_proxy import run_proxy
from harness.scenarios import SMALL_CLUSTER, get_outcome, write_until_full
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import make_relay_uri
from test_live_limit_during_shard_outage import LIMITED_CLUSTER

SECTOR_SIZE = 512
QUEUE_DEPTH = 256
MAX_BASE_VERSION_AGE_SECONDS = 10


@contextlib.contextmanager
def run_separate_relay(cluster, uri):
    """Yields the URI of a relay for `uri` that has its own directory, as on another host."""
    relay_directory = cluster.directory / "relays2"
    command = ["env", f"CALDERA_RELAY_DIRECTORY={relay_directory}", BINARY, "relay"]
    try:
        yield make_relay_uri(run_tool(*command, "add", "--format=qemu", input=uri))
    finally:
        for path in relay_directory.glob("*.json"):
            run_tool(*command, "remove", path.stem, "--force")


def add_write_records(relay_uri, connection_count):
    """Adds a record for each slot that a connection uses. Block 0 stays unchanged."""
    for client in [Client(relay_uri) for _ in range(connection_count)]:
        cookies = [client.begin_write((1 + index) * BLOCK_SIZE, b"x" * SECTOR_SIZE)
                   for index in range(QUEUE_DEPTH)]
        for cookie in cookies:
            client.wait_for_reply(cookie)


def wait_for_enospc(guest: Client, cookie: int, relay_log_path: Path) -> bool:
    """Returns False if the write `cookie` succeeds before the relay has logged an ENOSPC."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while "writes wait until the cluster has free space" not in relay_log_path.read_text():
        assert time.monotonic() < deadline, "the relay has got no ENOSPC"
        if guest.poll_reply(cookie, 0.1):
            return False
    return True


def test_retry_after_enospc_does_not_apply_a_partial_block_twice(start_cluster):
    """At the live limit, only the mapped first block of the guest's write is accepted."""
    cluster = start_cluster(**LIMITED_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    uri = cluster.attach("vm", "--shared")
    expected_data = bytes(BLOCK_SIZE) + b"w" * (MIB - BLOCK_SIZE)
    with run_separate_relay(cluster, uri) as relay_uri:
        guest, other_client = Client(relay_uri), Client(uri)
        [log_path] = cluster.directory.glob("relays2/*.log")
        offsets = range(0, guest.size, MIB)
        for offset in offsets:
            guest.write(offset, b"a" * BLOCK_SIZE)
        filler, filled_size = Client(cluster.create_attached_volume("filler", 4096 * MIB)), 0

        # A new measurement can put the live data below the limit, so that a write gets no ENOSPC.
        for offset in offsets:
            filled_size = write_until_full(filler, TIMEOUT_SECONDS, filled_size)
            time.sleep(2)  # For 1 s after an ENOSPC, the next one would precede the discard.
            cookie = guest.begin_write(offset + SECTOR_SIZE, b"w" * (MIB - SECTOR_SIZE))
            # libnbd sends the payload only while it is polled.
            assert guest.poll_until(lambda: other_client.read(offset + SECTOR_SIZE, 1) == b"w")
            other_client.discard(offset, BLOCK_SIZE)
            if wait_for_enospc(guest, cookie, log_path):
                break
            assert other_client.read(offset, MIB) == expected_data
        else:
            pytest.fail(f"none of {len(offsets)} writes got ENOSPC")
        cluster.run("volume", "detach", "filler", "--force")
        cluster.run("volume", "delete", "filler", "--yes")
        guest.wait_for_reply(cookie)

        assert other_client.read(offset, MIB) == expected_data


def resend_overwritten_write(start_cluster, connection_count, restarts_relay=False,
                             size=BLOCK_SIZE):
    """Checks that the write does not apply again, and returns its outcome."""
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "96M"})
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    uri = cluster.attach("vm", "--shared")
    with run_proxy(cluster) as proxy, run_separate_relay(cluster, uri) as other_relay_uri:
        guest, other_client = Client(proxy.add_relay(uri)), Client(uri)
        relay_pid = cluster.run_json("relay", "list")[0]["pid"]
        guest.write(0, b"a" * BLOCK_SIZE)
        proxy.forwards_replies.clear()
        cookie = guest.begin_write(0, b"w" * size)
        assert guest.poll_until(lambda: other_client.read(0, size) == b"w" * size)
        os.kill(relay_pid, signal.SIGSTOP)  # Prevents an early resend after a timeout.
        try:
            other_client.write(0, b"b" * size)
            add_write_records(other_relay_uri, connection_count)
        finally:
            proxy.drop_connections()
            os.kill(relay_pid, signal.SIGKILL if restarts_relay else signal.SIGCONT)
        if restarts_relay:
            cluster.run("relay", "restart")
        outcome = get_outcome(guest, cookie, TIMEOUT_SECONDS)

        assert other_client.read(0, BLOCK_SIZE) == b"b" * BLOCK_SIZE
        assert b"w" not in other_client.read(0, size)
        guest.write(0, b"c" * BLOCK_SIZE)
        assert other_client.read(0, BLOCK_SIZE) == b"c" * BLOCK_SIZE
        return outcome


@pytest.mark.parametrize("connection_count, expected_outcome", [(1, "ok"), (200, "EIO")])
def test_resent_write_applies_once_after_writes_of_other_connections(
        start_cluster, connection_count, expected_outcome):
    assert resend_overwritten_write(start_cluster, connection_count) == expected_outcome


@pytest.mark.parametrize("size, connection_count, expected_outcome",
                         [(BLOCK_SIZE, 1, "ok"), (3 * MIB, 1, "ok"), (BLOCK_SIZE, 200, "EIO")])
def test_write_that_the_next_relay_resends_applies_once(start_cluster, size, connection_count,
                                                        expected_outcome):
    assert resend_overwritten_write(start_cluster, connection_count, True, size) == expected_outcome


def resend_unapplied_write(start_cluster, idle_seconds: float) -> str:
    """Returns the outcome of a write that follows the previous one by `idle_seconds`, or later."""
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "96M"})
    uri = cluster.create_attached_volume("vm", 16 * MIB, "--shared")
    guest = Client(make_relay_uri(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri)))
    guest.write(0, b"a" * BLOCK_SIZE)
    refresh_time = time.monotonic() + idle_seconds
    with run_separate_relay(cluster, uri) as other_relay_uri:
        add_write_records(other_relay_uri, 200)
    time.sleep(max(0, refresh_time - time.monotonic()))
    cluster.pause_nodes("gateway-0")
    cookie = guest.begin_write(0, b"w" * 16 * MIB)
    assert not guest.poll_reply(cookie, 1)
    cluster.restart_gateways()
    return get_outcome(guest, cookie, TIMEOUT_SECONDS)


def test_unapplied_write_survives_a_gateway_restart_after_earlier_evictions(start_cluster):
    assert resend_unapplied_write(start_cluster, MAX_BASE_VERSION_AGE_SECONDS) == "ok"
