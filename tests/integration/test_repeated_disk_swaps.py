"""Interim disks in a cluster whose disks have been replaced before."""

import random
import time

from harness.client import Client
from harness.cluster import GIB, KIB, MIB
from harness.scenarios import SMALL_CLUSTER, can_read, get_outcome, reconfigure_nodes, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until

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


def test_chunks_survive_a_rebalance_onto_the_spare_host(start_cluster):
    volume_size = 64 * MIB
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    reconfigure_nodes(cluster, *cluster.get_node_names("storage"), accept_data_loss="no")
    cluster.kill_nodes("storage-11")
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 11, "storage-11 is down")
    uri = cluster.create_attached_volume("vm", volume_size)
    client = Client(uri)
    for offset in range(0, volume_size, MIB):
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

    assert can_read(uri, TIMEOUT_SECONDS, volume_size), cluster.get_status()["problems"]


def test_overwrites_continue_after_the_original_disks_return(start_cluster):
    volume_size = 112 * MIB  # 40% of writable_bytes.
    write_size = 64 * KIB
    pass_count = 3
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14})
    names = cluster.get_node_names("storage")
    reconfigure_nodes(cluster, *names, accept_data_loss="no")
    cluster.wait_until_healthy()
    client = Client(cluster.create_attached_volume("vm", volume_size))
    client.write(0, b"a" * volume_size)
    swap_disks(cluster, names[:8], "original")
    swap_disks(cluster, names[:8], "interim", "original")

    offsets = list(range(0, volume_size, write_size)) * pass_count
    random.Random(1).shuffle(offsets)
    for index, offset in enumerate(offsets):
        outcome = try_write(client, 70, offset, write_size)
        assert outcome == "ok", f"overwrite {index} ended with {outcome}"
