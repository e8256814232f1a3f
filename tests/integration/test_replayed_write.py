"""A write that a relay has sent but not answered, and that the next relay replays."""

import time

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.relay import (attach_for_qemu, begin_write, kill_relay, read_output, run_guest,
                           write_pattern)
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

DELIVERY_SECONDS = 3  # The relay forwards a write within it.


def test_applied_write_gets_no_eperm_after_a_restart_of_its_relay(start_cluster):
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
        cluster.run("volume", "handover", "vm", "--client", 1)
        cluster.run("relay", "start")

        output = read_output(guest)
        assert "Input/output error" in output, f"the applied write ended with {output!r}"
