"""A write that a relay has sent but not answered, and that the next relay replays."""

import os
import socket
import struct
import time

import nbd
import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, kill_relay, read_output, run_guest,
                           write_pattern)
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_hypervisor_settings import attach_through_relay

DELIVERY_SECONDS = 3  # The relay forwards a write within it.
WRITE, TRIM = 1, 4


@pytest.mark.parametrize("command", ["handover vm --client 1", "detach vm --client 0 --force",
                                     "attach vm --force"])
def test_applied_write_gets_no_eperm_after_a_restart_of_its_relay(start_cluster, command):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        successor = Client(cluster.attach("vm"))
        cluster.pause_nodes("storage-0")  # The write waits for its 11th fragment.
        begin_write(guest, 2)
        time.sleep(DELIVERY_SECONDS)
        kill_relay(cluster)
        cluster.resume_nodes("storage-0")
        wait_until(lambda: successor.read(0, BLOCK_SIZE)[0] == 2, "the write is applied")
        cluster.run("volume", *command.split())
        cluster.run("relay", "start")

        output = read_output(guest)
        assert "Input/output error" in output, f"the applied write ended with {output!r}"


def format_request(command, cookie, length):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, 0, length)


def receive_reply(replies):
    """Returns the error number and the cookie."""
    return struct.unpack(">IIQ", replies.read(16))[1:]


def test_applied_slice_is_not_replayed_over_a_later_discard(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 4 * MIB)
    handle = nbd.NBD()
    handle.set_request_structured_replies(False)
    handle.connect_uri(attach_through_relay(cluster, "vm"))
    reader = Client(cluster.attach("vm", "--read-only"))
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as guest:
        guest.settimeout(TIMEOUT_SECONDS)
        replies = guest.makefile("rb")
        guest.sendall(format_request(WRITE, 1, 2 * MIB) + b"\7" * MIB)
        wait_until(lambda: reader.read(0, 1) == b"\7", "the first slice is applied")
        cluster.kill_nodes("storage-0")  # The second slice waits for its 11th fragment.
        guest.sendall(b"\7" * MIB + format_request(TRIM, 2, BLOCK_SIZE))
        assert receive_reply(replies) == (0, 2)
        cluster.run("relay", "restart")
        cluster.start_nodes("storage-0")
        assert receive_reply(replies) == (0, 1)
    assert reader.read(0, 2 * MIB) == bytes(BLOCK_SIZE) + b"\7" * (2 * MIB - BLOCK_SIZE)


def test_resent_write_does_not_replace_a_write_between_two_handovers(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        successor = Client(cluster.attach("vm"))
        cluster.pause_nodes("storage-0")
        begin_write(guest, 2)
        time.sleep(DELIVERY_SECONDS)
        kill_relay(cluster)
        cluster.resume_nodes("storage-0")
        cluster.run("volume", "handover", "vm", "--client", 1)
        successor.write(0, b"\3" * BLOCK_SIZE)
        cluster.run("volume", "handover", "vm", "--client", 0)
        cluster.run("relay", "start")

        assert "wrote" not in read_output(guest)
        assert successor.read(0, 1) == b"\3"
