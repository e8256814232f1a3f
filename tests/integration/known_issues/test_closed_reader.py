"""A reader that closes a relay's socket without DISC, and whose process continues."""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay import attach_for_qemu, begin_write, has_output, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS
from test_hypervisor_settings import attach_through_relay

HANG_SECONDS = 10


@pytest.mark.parametrize("sends_disconnect", [True, pytest.param(False, marks=expect_failure(
    "the reader stays registered until its process exits, and succeeds the owner"))])
def test_guest_restarts_after_a_reader_has_closed(start_cluster, sends_disconnect):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    options = attach_for_qemu(cluster)
    reader = Client(attach_through_relay(cluster, "vm"))
    reader.read(0, 512)
    if sends_disconnect:
        reader.disconnect()
    del reader

    with run_guest(options) as guest:
        assert "wrote" in write_pattern(guest, 1)
    with run_guest(options) as guest:
        begin_write(guest, 2)
        check_promise(has_output(guest, TIMEOUT_SECONDS if sends_disconnect else HANG_SECONDS),
                      "the only open guest waits for the closed reader")
