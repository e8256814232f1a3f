"""The figures and names that `volume list`, `volume usage` and `trash list` report."""

import time

import pytest

from harness.client import BLOCK_SIZE, ModelClient
from harness.cluster import MIB
from harness.load import repeat_in_background
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

SHARD_COUNT = 3
DATA_SIZE = 8 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER | {"shards": SHARD_COUNT, "disk_size": "64M"})


def get_shard(cluster, name):
    return cluster.run_json("volume", "info", name)["shard"]


def move_to_next_shard(cluster, name):
    cluster.run("volume", "move", name, "--shard", get_shard(cluster, name) % SHARD_COUNT + 1)


def get_total_usage(cluster):
    return wait_until(lambda: (total := cluster.run_json("volume", "usage", "--total"))
                      ["usage_current"] and total, "the usage is current")


def create_volume_with_snapshot(cluster):
    volume = ModelClient(cluster.create_attached_volume("vm", 2 * DATA_SIZE))
    volume.write_at(0, DATA_SIZE)
    cluster.run("snapshot", "create", "vm@first")
    return volume


def get_billed_bytes(entry):
    return entry["used_bytes"] + entry["snapshot_used_bytes"]


def test_busy_volume_is_billed_after_the_deletion_of_its_oldest_snapshot(cluster):
    def is_billed():
        return get_billed_bytes(cluster.run_json("volume", "list")[0]) >= DATA_SIZE

    volume = create_volume_with_snapshot(cluster)
    with repeat_in_background(lambda: (volume.write_at(0, BLOCK_SIZE), time.sleep(0.2))):
        cluster.run("snapshot", "create", "vm@second")
        cluster.run("volume", "usage", "vm")
        wait_until(is_billed, "the volume is measured")
        cluster.run("snapshot", "create", "vm@third")
        cluster.run("snapshot", "delete", "vm@first", "--yes")

        assert is_billed()


def test_busy_volume_is_billed_after_the_deletion_of_later_snapshots(cluster):
    volume = create_volume_with_snapshot(cluster)
    for index, name in enumerate(["second", "third", "fourth"]):
        volume.write_at(DATA_SIZE + index * MIB, MIB)
        cluster.run("snapshot", "create", f"vm@{name}")
    with repeat_in_background(lambda: (volume.write_at(0, BLOCK_SIZE), time.sleep(0.2))):
        cluster.run("volume", "usage", "vm")
        for name in ("third", "second"):
            cluster.run("snapshot", "delete", f"vm@{name}", "--yes")

            billed_bytes = get_billed_bytes(cluster.run_json("volume", "list")[0])
            assert 0 <= billed_bytes - (DATA_SIZE + 3 * MIB) <= BLOCK_SIZE


def test_trash_list_includes_the_data_of_a_moved_volume(cluster):
    create_volume_with_snapshot(cluster).write_at(DATA_SIZE, 2 * MIB)
    cluster.run("volume", "detach", "vm", "--force")
    move_to_next_shard(cluster, "vm")
    cluster.run("trash", "move", "vm")
    assert get_total_usage(cluster)["trash_bytes"] == DATA_SIZE + 2 * MIB

    listed_bytes = get_billed_bytes(cluster.run_json("trash", "list")[0])
    assert listed_bytes == DATA_SIZE + 2 * MIB, f"`trash list` has {listed_bytes} bytes"


def test_usage_names_a_moved_dependent(cluster):
    create_volume_with_snapshot(cluster).client.discard(0, DATA_SIZE)
    cluster.run("volume", "clone", "vm@first", "moved", "unmoved")
    cluster.run("snapshot", "delete", "vm@first", "--yes")
    for _ in range(2):
        move_to_next_shard(cluster, "moved")
        get_total_usage(cluster)

        for arguments in (["vm"], []):
            assert {name for row in cluster.run_json("volume", "usage", *arguments)
                    if row["deleted"] and row["volume"] == "vm"
                    for name in row["dependents"]} == {"moved", "unmoved"}
