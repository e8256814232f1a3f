"""Disks that `guest resize` does not grow."""

import re

import pytest

from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER
from test_guest_resize import get_disk_sizes


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    return cluster


def resize_guest(cluster, guest):
    cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
    return cluster.run("guest", "resize", "--qmp", guest.qmp_path, expected_status=None)


@expect_failure("QEMU refuses block_resize for a read-only node", is_strict=True)
def test_read_only_disk_grows(cluster):
    arguments = re.sub(r"driver=(nbd|raw),", r"\g<0>read-only=on,",
                       cluster.attach("vm", "--format=qemu"))
    with run_qemu(arguments) as guest:
        assert resize_guest(cluster, guest).returncode == 0

        sizes = get_disk_sizes(guest)
        check_promise(sizes == [32 * MIB], f"the disk sizes are {sizes}")


@expect_failure("blockdev-reopen resets the offset of a raw node", is_strict=True)
def test_disk_with_an_offset_grows(cluster):
    arguments = cluster.attach("vm", "--format=qemu")
    with run_qemu(arguments.replace("driver=raw,", f"driver=raw,offset={8 * MIB},")) as guest:
        result = resize_guest(cluster, guest)

        assert result.returncode == 0 or "slice" in result.stderr, result.stderr
        check_promise(get_disk_sizes(guest) == [24 * MIB], result.stderr)


@expect_failure("the destination keeps the size of its NBD handshake", is_strict=True)
@pytest.mark.parametrize("has_started", [True, False], ids=["running", "waiting"])
def test_disk_grows_during_a_migration(cluster, has_started):
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination):
        if has_started:
            source.start_slow_migration(destination)
        result = resize_guest(cluster, source)
        if not has_started:
            source.start_slow_migration(destination)
        source.finish_migration(destination)

        assert result.returncode == 0 or "migration" in result.stderr, result.stderr
        check_promise(get_disk_sizes(destination) == [32 * MIB], result.stderr)
