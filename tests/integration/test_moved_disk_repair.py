"""Chunks on a disk that has moved to another host, and so excludes the disks of both hosts."""

import pytest

from harness.client import Client, assert_same_data, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, restart_on_blank_disks
from harness.waiting import wait_until

DATA = generate_data(4 * MIB, "data")


@pytest.mark.parametrize("drained_count", [1, 2])
def test_drain_ends_although_a_moved_disk_excludes_the_spare_host(start_cluster, drained_count):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12 + drained_count})
    nodes = cluster.get_nodes()
    cluster.set_config_value("storage-1", "host", nodes["storage-0"]["host"])
    cluster.set_config_value("storage-1", "rack", "rack-0")
    restart_on_blank_disks(cluster, "storage-1")
    cluster.run("node", "wait", "storage-1")
    reconfigure_nodes(cluster, "storage-1", host=nodes["storage-2"]["host"], rack="rack-2")

    # The other 11 nodes, among them storage-1, take every stripe.
    unused_names = ["storage-0", "storage-2", "storage-13"][:1 + drained_count]
    cluster.kill_nodes(*unused_names)
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 11, "the nodes are down")
    uri = cluster.create_attached_volume("vm", len(DATA))
    Client(uri).write(0, DATA)
    cluster.start_nodes(*unused_names)
    cluster.run("node", "wait", *unused_names)

    drained_names = ["storage-5", "storage-6"][:drained_count]
    cluster.run("node", "drain", *drained_names, "--wait")

    cluster.kill_nodes(*drained_names)
    cluster.run("node", "remove", *drained_names)
    cluster.wait_until_consistent()
    assert_same_data(Client(uri).read(0, len(DATA)), DATA)
