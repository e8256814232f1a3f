"""Storage disks that never changed, after the metadata nodes have briefly run on old disks."""

import shutil
import time

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes
from harness.waiting import wait_until


def test_drain_finishes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    reconfigure_nodes(cluster, *cluster.get_node_names("storage"), accept_data_loss="no")
    names = cluster.get_node_names("metadata")
    directories = [cluster.directory / name for name in names]
    Client(cluster.create_attached_volume("deleted", 8 * MIB)).write(0, b"d" * 8 * MIB)
    cluster.pause_nodes(*names)
    for directory in directories:
        shutil.copy(directory / "disk", directory / "old")
    cluster.resume_nodes(*names)
    cluster.delete_all_volumes()
    Client(cluster.create_attached_volume("vm", 16 * MIB)).write(0, b"a" * 16 * MIB)
    cluster.wait_until_consistent()

    cluster.kill_nodes(*cluster.get_nodes())
    for directory in directories:
        (directory / "disk").rename(directory / "current")
        (directory / "old").rename(directory / "disk")
    cluster.start_nodes(*cluster.get_nodes())
    wait_until(lambda: "rolled back" in str(cluster.get_status()), "the rollback is reported")
    time.sleep(5)  # The storage nodes ask the halted shard for its references.
    cluster.kill_nodes(*names)
    for directory in directories:
        (directory / "current").rename(directory / "disk")
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()

    cluster.run("node", "drain", "storage-0", "--wait", "--timeout", 60)
