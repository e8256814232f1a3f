"""The flattenings of a shard's removal after its cancellation."""

from harness.client import ModelClient
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@expect_failure("the cancellation of a removal does not end the flattenings that it has started")
def test_cancelled_removal_stops_its_flattenings(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2})
    ModelClient(cluster.create_attached_volume("vm", MIB)).fill()
    cluster.kill_nodes("worker-0")  # No flattening finishes.
    cluster.run("metadata", "remove-shard", cluster.run_json("volume", "info", "vm")["shard"])
    wait_until(lambda: cluster.run_json("volume", "info", "vm")["flattening"], "vm is flattening")

    cluster.run("metadata", "add-shards", "--total", 2)

    check_promise(not cluster.run_json("volume", "info", "vm")["flattening"],
                  "vm is still flattening")
