"""`metadata remove-shard` copies only the data of the removed shard."""

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER

IMAGE_SIZE = 4 * MIB
CLONE_NAMES = [f"clone-{index}" for index in range(4)]


@expect_failure("a removal flattens through all ancestors", is_strict=True)
def test_clones_keep_sharing_an_image_in_another_shard(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2})
    cluster.run("volume", "create", "image", "empty", "--size", IMAGE_SIZE)
    cluster.run("volume", "move", "image", "--shard", 1)
    cluster.run("volume", "move", "empty", "--shard", 2)
    Client(cluster.attach("image")).write(0, generate_data(IMAGE_SIZE, seed=1))
    cluster.run("snapshot", "create", "image@base")
    cluster.run("volume", "clone", "image@base", *CLONE_NAMES, "--shard-of", "empty")

    cluster.run("metadata", "remove-shard", 2, "--wait")

    used_bytes = sum(row["used_bytes"] for name in CLONE_NAMES
                     for row in cluster.run_json("volume", "usage", name))
    check_promise(used_bytes == 0, f"the unwritten clones use {used_bytes} bytes")
