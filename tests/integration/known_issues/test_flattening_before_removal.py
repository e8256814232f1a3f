"""`volume flatten` copies every snapshot, although a shard's removal begins meanwhile."""

from collections.abc import Callable

from harness.api import ApiClient
from harness.client import BLOCK_SIZE, generate_data
from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_incomplete_flattening import is_flattening, write_volume


@expect_failure("no flattening continues from the removal's to the older snapshot", is_strict=True)
def test_flattening_before_a_removal_copies_all_snapshots(
        start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 4, "disk_size": "64M"})
    cluster.run("volume", "create", "vm", "--size", MIB)
    # Two snapshots inherit 1 MiB each from shards 1 and 2, and the volume from shard 3.
    for shard in (1, 2, 3):
        cluster.run("volume", "move", "vm", "--shard", shard)
        write_volume(cluster, generate_data(MIB, seed=shard))
        if shard < 3:
            cluster.run("snapshot", "create", f"vm@in-{shard}")
            write_volume(cluster, b"a" * BLOCK_SIZE)
    cluster.kill_nodes("worker-0")
    cluster.run("volume", "move", "vm", "--shard", 4)
    api = ApiClient(cluster)

    cluster.run("volume", "flatten", "vm")
    cluster.run("metadata", "remove-shard", 2)
    wait_until(lambda: api.call("GET", "/v1/jobs/flatten:vm")["remaining"] >= 2 * MIB,
               "the removal flattens the second snapshot")
    cluster.start_nodes("worker-0")

    wait_until(lambda: not is_flattening(cluster), "the flattening has ended")
    stored_bytes = cluster.run_json("volume", "info", "vm")["stored_bytes"]
    check_promise(stored_bytes >= 3 * MIB,
                  f"stored_bytes={stored_bytes}, expected at least {3 * MIB}")
