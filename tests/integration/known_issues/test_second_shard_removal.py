"""The snapshots of a volume whose shard is removed twice."""

from harness.client import BLOCK_SIZE, ModelClient
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER


@expect_failure("the maps of the snapshots have different parents, so they are no siblings")
def test_snapshots_share_their_blocks_after_a_second_removal(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 3})
    volume = ModelClient(cluster.create_attached_volume("vm", MIB))
    volume.fill()
    for index in range(4):
        cluster.run("snapshot", "create", f"vm@{index}")
        volume.write_at(index * BLOCK_SIZE, BLOCK_SIZE)
    for _ in range(2):
        cluster.run("metadata", "remove-shard", cluster.run_json("volume", "info", "vm")["shard"],
                    "--wait")
    volume.verify()

    stored_bytes = cluster.run_json("volume", "info", "vm")["stored_bytes"]
    check_promise(stored_bytes < 2 * MIB, f"1 MiB with 4 snapshots takes {stored_bytes} bytes")
