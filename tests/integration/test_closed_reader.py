"""A reader that closes a relay's socket without DISC, and whose process continues."""

import time

import pytest

from harness.client import Client, expect_nbd_error
from harness.cluster import MIB
from harness.relay import attach_for_qemu, begin_write, has_output, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS
from test_guest_ownership import DELIVERY_SECONDS
from test_hypervisor_settings import attach_through_relay


@pytest.mark.parametrize("disconnect_flags", [[True], [False], [False, True]])
def test_guest_restarts_after_a_reader_has_closed(start_cluster, disconnect_flags):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    options = attach_for_qemu(cluster)
    uri = attach_through_relay(cluster, "vm")
    for sends_disconnect in disconnect_flags:
        reader = Client(uri)
        reader.read(0, 512)
        if sends_disconnect:
            reader.disconnect()
        del reader

    with run_guest(options) as guest:
        assert "wrote" in write_pattern(guest, 1)
    with run_guest(options) as guest:
        begin_write(guest, 2)
        assert has_output(guest, TIMEOUT_SECONDS), (
            "the only open guest waits for the closed reader")


def test_idle_guest_stays_fenced_after_its_close(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    uri = attach_through_relay(cluster, "vm")
    stale_guest = Client(uri)
    replacement = Client(cluster.attach("vm"))
    cluster.run("volume", "handover", "vm", "--client", 1)
    replacement.write(0, b"new")
    replacement.disconnect()

    del stale_guest
    time.sleep(DELIVERY_SECONDS)  # A release would remove the fence in this time.

    with expect_nbd_error("EPERM"):
        Client(uri).write(0, b"old")
