"""A link that passes the 10 KiB of a probe, but resets longer transfers."""

import pytest

from harness.firewall import CAN_PARTITION
from harness.known_issue import check_promise, expect_failure
from test_failing_link_beside_interim_disks import write_beside_interim_disks
from test_retries_fill_disks import check_space_beside_waiting_writes

MAX_PACKET_SIZE = 16_000

pytestmark = pytest.mark.skipif(not CAN_PARTITION, reason="needs root")


@expect_failure("each retry uses the node again, and leaves the other 10 fragments as garbage")
def test_waiting_writes_leave_free_space(start_cluster):
    check_space_beside_waiting_writes(start_cluster, MAX_PACKET_SIZE)


@expect_failure("a node whose puts fail counts as late while it answers probes")
def test_writes_avoid_a_node_whose_puts_fail(start_cluster):
    outcome = write_beside_interim_disks(start_cluster, MAX_PACKET_SIZE)

    check_promise(outcome == "ok", f"with 11 reachable hosts, the write's outcome is {outcome}")
