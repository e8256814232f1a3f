"""Bit flips in more than three fragments of one chunk."""

import os

from harness.api import ApiClient
from harness.client import BLOCK_SIZE, ModelClient, assert_same_data, expect_nbd_error
from harness.cluster import MIB, Cluster
from harness.load import verify_cached_and_stored_data
from harness.waiting import wait_until

FRAGMENT_SIZE = MIB // 8  # The data of one fragment of the volume's only chunk.


def flip_bits(cluster: Cluster, volume: ModelClient, volume_offsets: list[int]) -> None:
    flip_count = 0
    for path in cluster.directory.glob("storage-*/disk"):
        with path.open("r+b") as disk:
            image = disk.read()
            for volume_offset in volume_offsets:
                offset = image.find(volume.contents[volume_offset:volume_offset + 64])
                if offset >= 0:
                    os.pwrite(disk.fileno(), bytes([image[offset] ^ 1]), offset)
                    flip_count += 1
            os.fsync(disk.fileno())
    assert flip_count == len(volume_offsets)


def create_filled_volume(cluster: Cluster) -> ModelClient:
    volume = ModelClient(cluster.create_attached_volume("vm", MIB))
    volume.fill()
    return volume


def test_damage_in_different_rows_is_repaired(start_cluster):
    cluster = start_cluster(storage_nodes=11, disk_size="32M")
    volume = create_filled_volume(cluster)
    flip_bits(cluster, volume, [index * (FRAGMENT_SIZE + BLOCK_SIZE) for index in range(8)])

    assert not cluster.run_json("check", "--deep", expected_status=1).get("unreadable_disks")

    volume.verify()
    cluster.wait_until_consistent()
    cluster.wait_until_healthy()


def test_lost_row_is_named_until_it_is_overwritten(start_cluster):
    cluster = start_cluster(storage_nodes=12, disk_size="32M")
    volume = create_filled_volume(cluster)
    offsets = [index * FRAGMENT_SIZE for index in range(4)]
    flip_bits(cluster, volume, offsets)

    report = cluster.run("check", "--deep", expected_status=1).stdout

    assert f"Volume 'vm': {BLOCK_SIZE} bytes at offset {FRAGMENT_SIZE}" in report
    assert ApiClient(cluster).call("GET", "/v1/check?deep=true")["unreadable_disks"] == [{
        "volume": "vm", "snapshot": None, "unreadable_bytes": len(offsets) * BLOCK_SIZE,
        "unlisted_bytes": 0,
        "ranges": [{"offset": offset, "length": BLOCK_SIZE} for offset in offsets]}]
    wait_until(lambda: "Data is lost" in str(cluster.get_status()["problems"]), "data is lost")
    for offset in offsets:
        with expect_nbd_error("EIO"):
            volume.client.read(offset, BLOCK_SIZE)
        assert_same_data(volume.client.read(offset + BLOCK_SIZE, FRAGMENT_SIZE - BLOCK_SIZE),
                         volume.contents[offset + BLOCK_SIZE:offset + FRAGMENT_SIZE])
        volume.write_at(offset, BLOCK_SIZE)
    cluster.wait_until_healthy()
    cluster.wait_until_consistent()
    verify_cached_and_stored_data(cluster, volume)
