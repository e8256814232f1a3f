"""Writers whose requests wait for a rate limit."""

import contextlib
import subprocess
import time

import pytest

from harness.client import Client
from harness.cluster import GIB, MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from test_hypervisor_settings import attach_through_relay


@pytest.mark.parametrize("uses_relay", [False, pytest.param(True, marks=expect_failure(
    "the wait for the rate limit exceeds the relay's longest silence timeout"))])
def test_write_finishes_behind_large_limited_reads(start_cluster, uses_relay):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", GIB)
    cluster.run("volume", "limit", "vm", "--bandwidth", MIB)
    guest = Client(attach_through_relay(cluster, "vm") if uses_relay else uri)
    guest.write(0, b"data")
    with contextlib.ExitStack() as stack:
        for _ in range(2):  # Each sends requests of 32 MiB.
            reader = stack.enter_context(
                subprocess.Popen(["qemu-io", "-r", "-f", "raw", "-c", "read 0 256M", uri]))
            stack.callback(reader.kill)
        time.sleep(2)

        outcome = try_write(guest, 170)
        check_promise(outcome == "ok", f"the write got {outcome}")
