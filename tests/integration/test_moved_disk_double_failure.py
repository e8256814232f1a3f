"""Repair of two fragments of a chunk that also has one on a moved disk."""

import time

from harness.client import Client, assert_contents, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, restart_on_blank_disks
from harness.waiting import wait_until

DATA = generate_data(4 * MIB, "data")
UNUSED_NAMES = ["storage-0", "storage-2", "storage-13"]


def test_repair_ends_after_two_failures(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14})
    nodes = cluster.get_nodes()
    cluster.set_config_value("storage-1", "host", nodes["storage-0"]["host"])
    cluster.set_config_value("storage-1", "rack", "rack-0")
    restart_on_blank_disks(cluster, "storage-1")
    cluster.run("node", "wait", "storage-1")
    reconfigure_nodes(cluster, "storage-1", host=nodes["storage-2"]["host"], rack="rack-2")
    cluster.kill_nodes(*UNUSED_NAMES)
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 11, "the nodes are down")
    uri = cluster.create_attached_volume("vm", len(DATA))
    Client(uri).write(0, DATA)
    cluster.start_nodes(*UNUSED_NAMES)
    cluster.run("node", "wait", *UNUSED_NAMES)

    # The worker starts when both repairs are due, so that one job has both targets.
    cluster.kill_nodes("worker-0", "storage-5", "storage-6")
    time.sleep(15)
    assert cluster.get_status()["degraded_chunk_count"] > 0
    cluster.start_nodes("worker-0")

    wait_until(lambda: cluster.get_status()["degraded_chunk_count"] == 0, "the repair ends")
    assert_contents(uri, DATA)
