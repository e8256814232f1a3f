"""A spare host starts while four nodes run on interim disks and another one is down."""

import time

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read, reconfigure_nodes
from harness.waiting import wait_until
from test_repeated_disk_swaps import INTERIM_NAMES, swap_and_rebuild_disks, swap_disks

VOLUME_SIZE = 64 * MIB


@expect_failure("a rebalance can give the spare host the one fragment that also has a source")
def test_chunks_survive_a_rebalance_onto_the_spare_host(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    reconfigure_nodes(cluster, *cluster.get_node_names("storage"), accept_data_loss="no")
    cluster.kill_nodes("storage-11")
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 11, "storage-11 is down")
    uri = cluster.create_attached_volume("vm", VOLUME_SIZE)
    client = Client(uri)
    for offset in range(0, VOLUME_SIZE, MIB):
        client.write(offset, b"a" * MIB)
    swap_and_rebuild_disks(cluster, INTERIM_NAMES, "original")
    cluster.kill_nodes("storage-10")
    wait_until(lambda: cluster.get_status()["tolerated_data_failure_count"] == 2,
               "storage-10 is down")
    cluster.start_nodes("storage-11")
    wait_until(lambda: cluster.get_status()["tolerated_data_failure_count"] == 3,
               "the fragments of storage-10 are rebuilt")
    cluster.kill_nodes("worker-0")
    swap_disks(cluster, INTERIM_NAMES, "interim", "original")
    time.sleep(3)  # The original disks delete their unreferenced fragments.
    cluster.restart_gateways()

    check_promise(can_read(uri, 20, VOLUME_SIZE),
                  f"the volume is unreadable: {cluster.get_status()['problems']}")
