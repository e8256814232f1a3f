"""The host reads the disk of a paused domain that has a failed first write."""

import contextlib
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues.test_libvirt_domain import BOOT_SECTOR, BootSectorDomain
from test_request_before_resent_write import STOP_REQUEST


@pytest.mark.parametrize("is_copied", [False, pytest.param(True, marks=expect_failure(
    "the reads of a block job count as the resumption of the domain"))])
def test_failed_first_write_follows_a_block_copy(start_cluster, is_copied):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", 16 * MIB))
    source.write(0, BOOT_SECTOR)
    with contextlib.ExitStack() as stack:
        domain = BootSectorDomain(stack, cluster)
        source.write(BLOCK_SIZE, b"source")
        domain.start_relay()
        domain.run_virsh("qemu-monitor-command", "guest", STOP_REQUEST)  # QEMU reconnects.
        time.sleep(1)
        if is_copied:
            domain.run_virsh("blockcopy", "guest", "vda", domain.console_path.with_name("copy"),
                             "--wait")
            domain.run_virsh("blockjob", "guest", "vda", "--abort")
        time.sleep(3)
        domain.run_virsh("resume", "guest")
        wait_until(lambda: domain.has_written() or domain.is_paused(), "the write ends")

        check_promise(source.read(BLOCK_SIZE, 6) == b"source", "the later write was replaced")
