"""Space that is wasted."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


def write_small_volumes(cluster, count):
    names = [f"small-{index}" for index in range(count)]
    cluster.run("volume", "create", *names, "--size", MIB)
    for uri in cluster.run("volume", "attach", *names).stdout.split():
        Client(uri).write(0, b"s" * BLOCK_SIZE)
    return names


def measure_destaged_bytes(cluster, *names):
    cluster.run("volume", "detach", *names, "--force")
    wait_until(lambda: cluster.get_status()["segment_count"] == 0, "the tails are destaged")
    cluster.wait_until_consistent()
    cluster.run("node", "wait", *cluster.get_node_names("storage"))
    return cluster.get_status()["raw_used_bytes"]


@expect_failure("a tail of one block becomes a chunk of 88 KiB")
def test_small_tails_take_little_space(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)

    used_bytes = measure_destaged_bytes(cluster, *write_small_volumes(cluster, 100))
    check_promise(used_bytes < 100 * 4 * BLOCK_SIZE, f"100 blocks take {used_bytes} bytes")
