"""A migration of a guest that has no relay, and does not reconnect."""

import contextlib
import time

import pytest

from harness.cluster import MIB
from harness.gateway_group import run_gateway_group
from harness.known_issue import check_promise, expect_failure
from harness.qemu_process import format_direct_drive, run_qemu
from harness.scenarios import SMALL_CLUSTER


@pytest.mark.parametrize("is_group", [False, pytest.param(True, marks=expect_failure(
    "a group closes the connection to check that its client is alive"))])
def test_migration_of_a_direct_guest_without_reconnect_delay(start_cluster, is_group):
    cluster = start_cluster(**SMALL_CLUSTER)
    with run_gateway_group(cluster) if is_group else contextlib.nullcontext():
        uri = cluster.create_attached_volume("vm", MIB)
        with (run_qemu(format_direct_drive(uri)) as source,
              run_qemu(format_direct_drive(cluster.attach("vm")) + " -incoming defer") as target):
            source.start_slow_migration(target)
            time.sleep(2.5)
            assert "wrote" in source.run_io("write -P 1 0 4k")
            source.finish_migration(target)
            source.process.terminate()
            output = target.run_io("write 0 4k") + target.run_io("read 0 4k")
            check_promise("wrote" in output and "read 4096" in output, output)
