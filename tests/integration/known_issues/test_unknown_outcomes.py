"""Writes that may have been applied, and get EIO."""

import os
import socket

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay_proxy import run_proxy
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_resent_writes import resend_overwritten_write, resend_unapplied_write


def set_send_buffer_size(client, size):
    with socket.socket(fileno=os.dup(client.handle.aio_get_fd())) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, size)


def check_connection_closes(client, cookie):
    outcome = get_outcome(client, cookie, TIMEOUT_SECONDS)
    is_closed = client.handle.aio_is_dead() or client.handle.aio_is_closed()
    assert is_closed or outcome == "EIO", outcome
    check_promise(is_closed, f"the applied write got {outcome}")


@expect_failure("an older connection that was closed would resend its write, which would win",
                is_strict=True)
def test_newer_connection_of_a_client_closes_the_older_one_within_a_large_write(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", 32 * MIB)
    older_client, newer_client = Client(uri), Client(uri)
    set_send_buffer_size(older_client, BLOCK_SIZE)
    cookie = older_client.begin_write(0, b"o" * (32 * MIB))
    # libnbd sends the payload only while it is polled.
    assert older_client.poll_until(lambda: newer_client.read(0, 1) == b"o")
    newer_client.write(0, b"new")
    set_send_buffer_size(older_client, MIB)

    check_connection_closes(older_client, cookie)


@expect_failure("a relay cannot know whether the first attempt of a refused retry was applied",
                is_strict=True)
def test_relay_closes_the_connection_after_a_refused_retry(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    reader = Client(cluster.create_attached_volume("vm", MIB))
    with run_proxy(cluster) as proxy:
        guest = Client(proxy.add_relay(cluster.attach("vm")))
        guest.write(0, b"old")
        proxy.forwards_replies.clear()
        cookie = guest.begin_write(0, b"new")
        wait_until(lambda: reader.read(0, 3) == b"new", "the write is applied")
        cluster.attach("vm", "--force")
        proxy.drop_connections()

        check_connection_closes(guest, cookie)


@expect_failure("16,384 newer records evict the record of an unanswered write", is_strict=True)
def test_resent_shared_write_succeeds_after_the_eviction_of_its_record(start_cluster):
    outcome = resend_overwritten_write(start_cluster, connection_count=200)
    assert outcome in ("ok", "EIO")
    check_promise(outcome == "ok", "the applied write got EIO")


@expect_failure("a relay's base version can precede the evictions of the last 10 s")
def test_unapplied_write_survives_a_gateway_restart_directly_after_evictions(start_cluster):
    outcome = resend_unapplied_write(start_cluster, idle_seconds=0)
    assert outcome in ("ok", "EIO")
    check_promise(outcome == "ok", "the unapplied write got EIO")
