"""A node starts on a damaged disk, or leaves it untouched until an operator erases it."""

import os
from pathlib import Path

import pytest

from harness.cluster import KIB, MIB, run_caldera
from harness.load import create_populated_volume, verify_cached_and_stored_data

pytestmark = pytest.mark.real_disk

PAGE_SIZE = 4 * KIB
NONCE_OFFSET = 32
NONCE_SIZE = 8


def overwrite_range(disk: Path, offset: int, data: bytes) -> None:
    with disk.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def test_damaged_disks_are_repaired_or_kept_until_erased(start_cluster) -> None:
    cluster = start_cluster(metadata_nodes=1, storage_nodes=11)
    volume = create_populated_volume(cluster)
    disks = [cluster.directory / f"storage-{index}/disk" for index in range(11)]
    assert "in use" in run_caldera("disk", "erase", disks[0], "--yes", expected_status=1).stderr

    # Every disk loses a superblock and the first batch of its log, so no repair can hide a loss.
    cluster.wait_until_consistent()
    cluster.stop_all()
    for disk in disks:
        with disk.open("rb") as file:
            prefix = file.read(MIB)
        nonce = prefix[NONCE_OFFSET:NONCE_OFFSET + NONCE_SIZE]
        for offset in (PAGE_SIZE, prefix.index(nonce, 2 * PAGE_SIZE)):
            overwrite_range(disk, offset, b"\xff" * PAGE_SIZE)
    cluster.start_all()
    volume.verify()

    cluster.kill_nodes("storage-0")
    overwrite_range(disks[0], 0, bytes(128 * KIB))
    modification_time = disks[0].stat().st_mtime_ns
    result = run_caldera("run", "storage", "--config", cluster.directory / "config/storage-0.toml",
                         expected_status=2)
    assert "caldera disk erase" in result.stderr
    assert "lose any fragments" in run_caldera("disk", "erase", disks[0], expected_status=2).stderr
    assert disks[0].stat().st_mtime_ns == modification_time

    cluster.kill_nodes("storage-1")
    result = run_caldera("disk", "erase", disks[1], expected_status=2)
    assert "every fragment of storage node" in result.stderr
    run_caldera("disk", "erase", disks[0], "--yes")
    cluster.start_all()
    verify_cached_and_stored_data(cluster, volume)
