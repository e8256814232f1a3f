"""The snapshots of a volume that has moved between shards keep sharing their blocks."""

import pytest

from harness.client import BLOCK_SIZE, ModelClient
from harness.cluster import MIB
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


def create_snapshots(cluster, apply_change):
    """Creates 10 that differ in one block, and calls `apply_change` with the name of each."""
    cluster.run("volume", "create", "vm", "--size", 2 * DATA_SIZE)
    for index in range(10):
        ModelClient(cluster.attach("vm")).write_at(0, BLOCK_SIZE if index else DATA_SIZE)
        cluster.run("volume", "detach", "vm", "--force")
        cluster.run("snapshot", "create", f"vm@s{index}")
        apply_change(f"vm@s{index}")


def check_single_copy(cluster, *command):
    initial_bytes = get_total_usage(cluster)["used_bytes"]
    cluster.run(*command, "--wait")
    added_bytes = get_total_usage(cluster)["used_bytes"] - initial_bytes
    assert added_bytes <= 1.5 * DATA_SIZE


def test_shard_removal_after_rollbacks_copies_the_data_once(cluster):
    create_snapshots(cluster, lambda name: cluster.run("snapshot", "rollback", name, "--yes"))

    check_single_copy(cluster, "metadata", "remove-shard", get_shard(cluster, "vm"))


def test_flattening_after_moves_copies_the_data_once(cluster):
    create_snapshots(cluster, lambda _name: move_to_next_shard(cluster, "vm"))

    check_single_copy(cluster, "volume", "flatten", "vm")


def test_snapshots_share_their_blocks_after_a_second_removal(cluster):
    volume = ModelClient(cluster.create_attached_volume("vm", MIB))
    volume.fill()
    for index in range(4):
        cluster.run("snapshot", "create", f"vm@{index}")
        volume.write_at(index * BLOCK_SIZE, BLOCK_SIZE)
    for _ in range(2):
        cluster.run("metadata", "remove-shard", get_shard(cluster, "vm"), "--wait")
    volume.verify()

    assert cluster.run_json("volume", "info", "vm")["stored_bytes"] < 2 * MIB


def test_removal_leaves_the_snapshots_of_other_shards(cluster):
    volume = ModelClient(cluster.create_attached_volume("image", MIB))
    for index in range(4):
        volume.fill()
        cluster.run("snapshot", "create", f"image@v{index}")
        cluster.run("volume", "clone", f"image@v{index}", f"vm{index}", "--shard-of", "image")
    move_to_next_shard(cluster, "image")
    volume.write_at(0, BLOCK_SIZE)
    cluster.run("snapshot", "create", "image@moved")
    volume.write_at(0, BLOCK_SIZE)

    cluster.run("metadata", "remove-shard", get_shard(cluster, "image"), "--wait")

    wait_until(lambda: not cluster.run_json("volume", "info", "image")["flattening"],
               "the flattenings have ended")
    assert cluster.run_json("volume", "info", "image")["stored_bytes"] < 3 * MIB
    volume.verify()


def test_cancelled_removal_stops_its_flattenings(cluster):
    def is_flattening() -> bool:
        return cluster.run_json("volume", "info", "vm")["flattening"]

    ModelClient(cluster.create_attached_volume("vm", MIB)).fill()
    cluster.kill_nodes("worker-0")  # No flattening finishes.
    cluster.run("metadata", "remove-shard", get_shard(cluster, "vm"))
    wait_until(is_flattening, "vm is flattening")

    cluster.run("metadata", "add-shards", "--total", SHARD_COUNT)

    wait_until(lambda: not is_flattening(), "the flattening has ended")
