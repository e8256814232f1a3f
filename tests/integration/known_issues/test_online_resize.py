"""Disks that `guest resize` does not grow."""

import re
from urllib.parse import urlsplit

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


def bypass_relay(qemu_arguments, uri):
    parts = urlsplit(uri)
    arguments, count = re.subn(
        r"server\.type=unix,server\.path=[^,]+,export=\d+",
        f"server.type=inet,server.host={parts.hostname},server.port={parts.port},"
        f"export={parts.path[1:]}", qemu_arguments)
    assert count == 1, qemu_arguments
    return arguments


def resize_guest(cluster, guest):
    cluster.run("volume", "resize", "vm", "--size", 32 * MIB)
    return cluster.run("guest", "resize", "--qmp", guest.qmp_path, expected_status=None)


@pytest.mark.parametrize("is_direct", [False, pytest.param(True, marks=expect_failure(
    "the gateway cannot distinguish a destination without a relay from a reader"))])
def test_new_range_is_readable_after_a_migration(cluster, is_direct):
    arguments = cluster.attach("vm", "--format=qemu")
    destination_arguments = (bypass_relay(arguments, cluster.attach("vm")) if is_direct
                             else arguments)
    with (run_qemu(arguments) as source,
          run_qemu(destination_arguments + " -incoming defer") as destination):
        is_refused = resize_guest(cluster, source).returncode != 0
        assert is_refused or "wrote" in source.run_io("write -P 7 24M 4k")
        source.start_slow_migration(destination)
        source.finish_migration(destination)

        output = destination.run_io("read -P 7 24M 4k")
        check_promise(is_refused or output.startswith("read 4096"), f"the guest got {output}")


@expect_failure("QEMU refuses block_resize for a read-only node")
def test_read_only_disk_grows(cluster):
    arguments = re.sub(r"driver=(nbd|raw),", r"\g<0>read-only=on,",
                       cluster.attach("vm", "--format=qemu"))
    with run_qemu(arguments) as guest:
        assert resize_guest(cluster, guest).returncode == 0

        sizes = get_disk_sizes(guest)
        check_promise(sizes == [32 * MIB], f"the disk sizes are {sizes}")


@expect_failure("blockdev-reopen resets the offset of a raw node")
def test_disk_with_an_offset_grows(cluster):
    arguments = cluster.attach("vm", "--format=qemu")
    with run_qemu(arguments.replace("driver=raw,", f"driver=raw,offset={8 * MIB},")) as guest:
        result = resize_guest(cluster, guest)

        assert result.returncode == 0 or "slice" in result.stderr, result.stderr
        check_promise(get_disk_sizes(guest) == [24 * MIB], result.stderr)


@expect_failure("the destination keeps the size of its NBD handshake")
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


@expect_failure("only the top two nodes of a device are examined")
def test_disk_below_a_filter_grows(cluster):
    cluster.run("volume", "create", "data", "--size", 32 * MIB)
    arguments = cluster.run("volume", "attach", "vm", "data", "--format=qemu").stdout.replace(
        "-device virtio-blk-pci,drive=disk0",
        "-object throttle-group,id=limits -blockdev driver=throttle,throttle-group=limits,"
        "node-name=filter,file=disk0 -device virtio-blk-pci,drive=filter")
    with run_qemu(arguments) as guest:
        assert resize_guest(cluster, guest).returncode == 0

        sizes = get_disk_sizes(guest)
        check_promise(sizes == [32 * MIB] * 2, f"the disk sizes are {sizes}")
