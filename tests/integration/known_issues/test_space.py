"""Space that is wasted, and steps that need more of it than is free."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, check_promise_within, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_damaged_rows import FRAGMENT_SIZE, create_filled_volume, flip_bits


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


@expect_failure("a tail of one block becomes a chunk of 88 KiB", is_strict=True)
def test_small_tails_take_little_space(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)

    used_bytes = measure_destaged_bytes(cluster, *write_small_volumes(cluster, 100))
    check_promise(used_bytes < 100 * 4 * BLOCK_SIZE, f"100 blocks take {used_bytes} bytes")


@expect_failure("the lost blocks stay referenced until every clone is flattened", is_strict=True)
def test_loss_ends_although_copies_of_all_clones_do_not_fit(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    volume = create_filled_volume(cluster)
    cluster.run("snapshot", "create", "vm@base")
    cluster.run("volume", "detach", "vm", "--force")
    names = [f"clone-{index}" for index in range(200)]
    cluster.run("volume", "clone", "vm@base", *names)
    offsets = [index * FRAGMENT_SIZE for index in range(4)]
    flip_bits(cluster, volume, offsets)
    cluster.run("check", "--deep", expected_status=1)
    wait_until(lambda: "Data is lost" in str(cluster.get_status()), "status reports the loss")

    for uri in cluster.run("volume", "attach", "vm", *names).stdout.split():
        client = Client(uri)
        for offset in offsets:
            client.discard(offset, BLOCK_SIZE)
    cluster.run("snapshot", "delete", "vm@base", "--yes")

    check_promise_within(15, lambda: "Data is lost" not in str(cluster.get_status()),
                         "status reports a loss that no volume shows")
