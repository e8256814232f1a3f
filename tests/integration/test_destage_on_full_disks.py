"""Journal segments that a worker must destage while the disks are full."""

import time

from harness.client import Client
from harness.cluster import KIB, MIB
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks, write_until_full
from harness.waiting import wait_until

JOURNALED_DATA = b"j" * (128 * KIB)


def fill_cluster(cluster):
    uri = cluster.create_attached_volume("filler", "8G", "--gateway", "gateway-0")
    write_until_full(Client(uri), 5)


def test_worker_destages_a_tail_that_exceeds_the_reserve(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2, "disk_size": "64M",
                                               "write_buffer": "256M"})
    client = Client(cluster.create_attached_volume("vm", "100M", "--gateway", "gateway-1"))
    cluster.kill_nodes("worker-0")
    for offset in range(0, 31 * MIB, len(JOURNALED_DATA)):
        client.write(offset, JOURNALED_DATA)
    cluster.kill_nodes("gateway-1")
    fill_cluster(cluster)

    cluster.start_nodes("worker-0")

    wait_until(lambda: cluster.get_status()["segment_count"] == 0, "the tail is destaged")


def test_segment_that_an_outage_has_pinned_is_salvaged(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    stopped_names = ["storage-1", "storage-2", "storage-3"]
    uri = cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-1")
    Client(uri).write(0, JOURNALED_DATA)
    cluster.kill_nodes("gateway-1", "worker-0")
    fill_cluster(cluster)
    cluster.kill_nodes(*stopped_names)
    restart_on_blank_disks(cluster, "storage-0")
    cluster.start_nodes("gateway-1", "worker-0")
    time.sleep(20)  # A slow worker pins no segment, in which case the test passes.

    cluster.start_nodes(*stopped_names)

    wait_until(lambda: cluster.get_status()["tolerated_data_failure_count"] == 3,
               "the redundancy returns")
    assert Client(uri).read(0, len(JOURNALED_DATA)) == JOURNALED_DATA
