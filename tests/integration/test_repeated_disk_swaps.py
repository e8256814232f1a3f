"""Interim disks in a cluster whose disks have been replaced before."""

import time

from harness.client import Client
from harness.cluster import GIB, MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome, reconfigure_nodes
from harness.waiting import wait_until

INTERIM_NAMES = [f"storage-{index}" for index in range(4, 8)]
RELEASE_DELAY_SECONDS = 7  # Several iterations of SourceRetainer::run_release_loop().


def start_cluster_without_accepted_loss(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    reconfigure_nodes(cluster, *cluster.get_node_names("storage"), accept_data_loss="no")
    return cluster


def swap_disks(cluster, names, saved_file_name, restored_file_name=None):
    """Restarts the nodes on `restored_file_name`, or by default on blank disks."""
    cluster.kill_nodes(*names)
    for name in names:
        directory = cluster.directory / name
        (directory / "disk").rename(directory / saved_file_name)
        if restored_file_name:
            (directory / restored_file_name).rename(directory / "disk")
    cluster.start_nodes(*names)
    cluster.run("node", "wait", *names)


def swap_and_rebuild_disks(cluster, names, *file_names):
    for batch in filter(None, (names[:3], names[3:])):
        swap_disks(cluster, batch, *file_names)
        wait_until(lambda: cluster.get_status()["tolerated_data_failure_count"] == 3,
                   f"the fragments of {batch} are rebuilt")


def check_read(cluster, uri, offset):
    cluster.restart_gateways()
    client = Client(uri)
    cookie, data = client.begin_read(offset, MIB)
    outcome = get_outcome(client, cookie, 10)
    assert outcome == "ok", cluster.run("status", expected_status=None).stdout
    assert data == b"b" * MIB


def test_sources_survive_low_space_after_earlier_replacements(start_cluster):
    cluster = start_cluster_without_accepted_loss(start_cluster)
    uri = cluster.create_attached_volume("vm", 2 * MIB)
    Client(uri).write(0, b"a" * MIB)
    swap_and_rebuild_disks(cluster, ["storage-0"], "failed")
    swap_and_rebuild_disks(cluster, INTERIM_NAMES[:3], "original")
    Client(uri).write(MIB, b"b" * MIB)
    swap_and_rebuild_disks(cluster, INTERIM_NAMES[3:], "original")
    filler_size = cluster.get_status()["writable_bytes"] * 90 // 100 // MIB * MIB
    Client(cluster.create_attached_volume("filler", GIB)).write(0, b"f" * filler_size)
    time.sleep(RELEASE_DELAY_SECONDS)
    cluster.run("volume", "detach", "filler", "--force")
    cluster.run("volume", "delete", "filler", "--yes")
    swap_disks(cluster, INTERIM_NAMES, "interim", "original")

    check_read(cluster, uri, MIB)


def test_chunk_survives_a_second_period_on_the_same_interim_disks(start_cluster):
    cluster = start_cluster_without_accepted_loss(start_cluster)
    # The first start had an unmounted data_dir, and its disk files remain below the mount points.
    swap_disks(cluster, INTERIM_NAMES, "interim")
    uri = cluster.create_attached_volume("vm", MIB)
    Client(uri).write(0, b"b" * MIB)
    swap_and_rebuild_disks(cluster, INTERIM_NAMES, "original", "interim")
    time.sleep(RELEASE_DELAY_SECONDS)
    swap_disks(cluster, INTERIM_NAMES, "interim", "original")

    check_read(cluster, uri, 0)
