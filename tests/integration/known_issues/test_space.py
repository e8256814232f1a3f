"""Space that is wasted, and writes that hang on a full cluster."""

from harness.client import BLOCK_SIZE, Client
from harness.cluster import GIB, MIB
from harness.known_issue import check_promise, check_promise_within, expect_failure
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks, write_until_full
from harness.waiting import TIMEOUT_SECONDS, wait_until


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


@expect_failure("destages of small tails use up the reserve for repair")
def test_replaced_disk_is_rebuilt_in_a_full_cluster_with_many_volumes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14, "disk_size": "64M"})
    write_small_volumes(cluster, 400)
    write_until_full(Client(cluster.create_attached_volume("large", GIB)), TIMEOUT_SECONDS)
    restart_on_blank_disks(cluster, "storage-0")
    cluster.run("node", "wait", "storage-0")

    check_promise_within(20, lambda: cluster.get_status()["degraded_chunk_count"] == 0,
                         "objects are degraded")
