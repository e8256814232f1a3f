"""A restart of a relay while its `relay hold` process is stopped."""

import select
import socket

import pytest

from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, find_store_pid, get_relay, has_output,
                           kill_process, pause_process, read_output, run_guest, write_pattern)
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS, wait_until

# Longer than three of the timeouts after which a running relay replaces its store.
MAX_PAUSE_SECONDS = 45
WRITE_TIMEOUT_SECONDS = 10


def wait_for_greeting(relay):
    """Returns after MAX_PAUSE_SECONDS if the relay keeps waiting for its store."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(relay["socket"])
        select.select([connection], [], [], MAX_PAUSE_SECONDS)


@pytest.mark.parametrize("is_pause_long", [False, True])
def test_guest_continues_after_a_restart_beside_a_paused_store(start_cluster, is_pause_long):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        relay = get_relay(cluster)
        store_pid = wait_until(lambda: find_store_pid(relay), "the store listens")
        with pause_process(store_pid):
            cluster.run("relay", "restart")
            if is_pause_long:
                wait_for_greeting(relay)

        begin_write(guest, 2)

        if not has_output(guest, WRITE_TIMEOUT_SECONDS if is_pause_long else TIMEOUT_SECONDS):
            kill_process(store_pid)  # It would outlive the test.
            assert "wrote" in read_output(guest)
            pytest.fail("the write waited until the previous store was killed")
        assert "wrote" in read_output(guest)
