"""The repair of a dead storage node while the metadata nodes restart in turn."""

import itertools
import time

from harness.client import ModelClient
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

REPAIR_TIMEOUT_SECONDS = 50


@expect_failure("each metadata process counts the repair delay from its own start")
def test_repair_starts_while_the_leader_changes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    ModelClient(cluster.create_attached_volume("vm", "32M")).fill()
    cluster.kill_nodes("storage-0")
    wait_until(lambda: cluster.get_status()["degraded_chunk_count"] > 0, "chunks are degraded")
    deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS

    for name in itertools.cycle(cluster.get_node_names("metadata")):
        cluster.kill_nodes(name)
        cluster.start_nodes(name)
        cluster.run("node", "wait", name)
        time.sleep(3)
        if cluster.get_status()["degraded_chunk_count"] == 0:
            break
        check_promise(time.monotonic() < deadline, f"no repair within {REPAIR_TIMEOUT_SECONDS} s")
