"""`guest resize` on disks and guests that it cannot resize safely."""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.qemu_process import format_direct_drive, run_qemu
from harness.waiting import wait_until
from test_migration_and_resize import resize_once_alone


def attach_two_disks(cluster):
    cluster.run("volume", "create", "first", "second", "--size", 16 * MIB)
    return cluster.run("volume", "attach", "first", "second", "--format=qemu").stdout


def get_disk_sizes(guest):
    return [device["inserted"]["image"]["virtual-size"]
            for device in guest.run_command("query-block")]


@pytest.mark.parametrize("options", [f"offset={8 * MIB}", f"size={8 * MIB}"])
def test_sliced_disk_keeps_its_contents_and_size(cluster, options):
    arguments = attach_two_disks(cluster).replace("driver=raw,", f"driver=raw,{options},", 1)
    with run_qemu(arguments) as guest:
        assert guest.run_io("write -P 7 0 4k").startswith("wrote")
        for name in ("first", "second"):
            cluster.run("volume", "resize", name, "--size", 32 * MIB)

        result = cluster.run("guest", "resize", "--qmp", guest.qmp_path, expected_status=None)

        assert guest.run_io("read -P 7 0 4k").startswith("read 4096")
        assert get_disk_sizes(guest) == [8 * MIB, 32 * MIB]
        assert result.returncode == 1 and "'disk0'" in result.stderr and "slice" in result.stderr


def test_disks_after_a_read_only_disk_grow(cluster):
    arguments = attach_two_disks(cluster)
    for driver in ("driver=nbd,", "driver=raw,"):
        arguments = arguments.replace(driver, f"{driver}read-only=on,", 1)
    with run_qemu(arguments) as guest:
        cluster.run("volume", "resize", "second", "--size", 32 * MIB)

        disks = cluster.run_json("guest", "resize", "--qmp", guest.qmp_path)

        assert [disk["size_bytes"] for disk in disks] == [16 * MIB, 32 * MIB]
        assert get_disk_sizes(guest) == [16 * MIB, 32 * MIB]


def test_resize_is_refused_until_a_migration_has_ended(cluster):
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    with (run_qemu(cluster.attach("vm", "--format=qemu")) as source,
          run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination):
        source.start_slow_migration(destination)
        cluster.run("volume", "resize", "vm", "--size", 32 * MIB)

        for guest in (source, destination):
            refusal = cluster.run("guest", "resize", "--qmp", guest.qmp_path, expected_status=1)
            assert "migration" in refusal.stderr
            assert get_disk_sizes(guest) == [16 * MIB]

        source.finish_migration(destination)
        source.process.terminate()
        resize_once_alone(cluster, destination)
        assert destination.run_io("write -P 7 24M 4k").startswith("wrote")


def test_resize_is_refused_while_a_direct_destination_waits(cluster):
    cluster.run("volume", "create", "vm", "--size", 16 * MIB)
    with run_qemu(cluster.attach("vm", "--format=qemu")) as source:
        reader = Client(cluster.attach("vm", "--read-only"))
        with run_qemu(format_direct_drive(cluster.attach("vm")) + " -incoming defer"):
            cluster.run("volume", "resize", "vm", "--size", 32 * MIB)

            result = cluster.run("guest", "resize", "--qmp", source.qmp_path, expected_status=1)

            assert "migration" in result.stderr and get_disk_sizes(source) == [16 * MIB]
        resize_once_alone(cluster, source)
        assert get_disk_sizes(source) == [32 * MIB] and reader.read(0, 1) == b"\0"


def test_disk_below_filters_grows(cluster):
    arguments = attach_two_disks(cluster).replace(
        "-device virtio-blk-pci,drive=disk0",
        "-object throttle-group,id=limits -blockdev driver=throttle,throttle-group=limits,"
        "node-name=lower,file=disk0 -blockdev driver=copy-on-read,node-name=upper,file=lower "
        "-device virtio-blk-pci,drive=upper")
    with run_qemu(arguments) as guest:
        cluster.run("volume", "resize", "first", "--size", 32 * MIB)

        cluster.run("guest", "resize", "--qmp", guest.qmp_path)

        assert get_disk_sizes(guest) == [32 * MIB, 16 * MIB]
        assert guest.run_io("write -P 7 24M 4k").startswith("wrote")


def test_disk_with_a_backup_job_is_reported_and_grows_after_the_job(cluster):
    with run_qemu(attach_two_disks(cluster)) as guest:
        guest.run_command("blockdev-add",
                          {"driver": "null-co", "node-name": "target", "size": 16 * MIB})
        guest.run_command("blockdev-backup", {"job-id": "backup", "device": "disk0",
                                              "target": "target", "sync": "none"})
        for name in ("first", "second"):
            cluster.run("volume", "resize", name, "--size", 32 * MIB)

        result = cluster.run("guest", "resize", "--qmp", guest.qmp_path, expected_status=1)

        assert "'disk0'" in result.stderr and "copy-before-write" in result.stderr
        assert get_disk_sizes(guest) == [16 * MIB, 32 * MIB]
        guest.run_command("job-cancel", {"id": "backup"})
        wait_until(lambda: not guest.run_command("query-jobs"), "the job ends")
        cluster.run("guest", "resize", "--qmp", guest.qmp_path)
        assert get_disk_sizes(guest) == [32 * MIB, 32 * MIB]
