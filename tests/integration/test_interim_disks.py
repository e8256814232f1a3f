"""Data that depends on interim disks although it was written before they joined."""

import shutil

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import wait_until

INTERIM_NAMES = [f"storage-{index}" for index in range(4)]


def read_on_original_disks(cluster, uri):
    """Returns the result of get_outcome() for the first MiB."""
    cluster.kill_nodes(*INTERIM_NAMES)
    for name in INTERIM_NAMES:
        (cluster.directory / name / "original").replace(cluster.directory / name / "disk")
    cluster.start_nodes(*INTERIM_NAMES)
    cluster.run("node", "wait", *INTERIM_NAMES)
    cluster.restart_gateways()
    client = Client(uri)
    cookie, _ = client.begin_read(0, MIB)
    return get_outcome(client, cookie, 20)


def destage_after_restart(cluster, prepare_disk):
    """Returns the URI of the destaged volume. `prepare_disk` gets each stopped node's name."""
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    for offset in range(0, MIB, 8 * BLOCK_SIZE):
        client.write(offset, b"a" * BLOCK_SIZE)
    cluster.kill_nodes("gateway-0", "worker-0", *INTERIM_NAMES)
    for name in INTERIM_NAMES:
        prepare_disk(name)
    cluster.start_nodes(*INTERIM_NAMES)
    cluster.run("node", "wait", *INTERIM_NAMES)
    cluster.start_nodes("gateway-0", "worker-0")
    cluster.run("volume", "detach", "vm", "--force")
    wait_until(lambda: cluster.get_status()["segment_count"] == 0, "the tail is destaged")
    cluster.wait_until_consistent()
    return cluster.run("volume", "attach", "vm").stdout.strip()


def test_destaged_blocks_survive_a_period_on_complete_copies(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)

    def switch_to_copy(name):
        disk = cluster.directory / name / "disk"
        shutil.copy(disk.rename(disk.with_name("original")), disk)

    uri = destage_after_restart(cluster, switch_to_copy)

    assert read_on_original_disks(cluster, uri) == "ok"


def test_reads_fail_after_four_rollbacks_until_the_newer_disks_return(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = destage_after_restart(cluster, lambda name: shutil.copy(
        cluster.directory / name / "disk", cluster.directory / name / "original"))
    for name in INTERIM_NAMES:
        (cluster.directory / name / "newer").hardlink_to(cluster.directory / name / "disk")

    assert read_on_original_disks(cluster, uri) == "EIO"

    for name in INTERIM_NAMES:
        (cluster.directory / name / "newer").rename(cluster.directory / name / "original")
    assert read_on_original_disks(cluster, uri) == "ok"
    assert Client(uri).read(0, MIB).count(b"a") == MIB // 8


def test_chunk_survives_the_repair_of_a_dead_node_onto_a_fourth_interim_disk(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    *first_names, last_name = INTERIM_NAMES
    cluster.kill_nodes(last_name)
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 11, f"{last_name} is down")
    uri = cluster.create_attached_volume("vm", MIB)
    Client(uri).write(0, b"a" * MIB)
    cluster.kill_nodes(*first_names)
    for name in INTERIM_NAMES:
        (cluster.directory / name / "disk").rename(cluster.directory / name / "original")

    def wait_for_tolerance(count):
        wait_until(lambda: cluster.get_status()["tolerated_data_failure_count"] == count,
                   f"the status tolerates {count} failures")

    cluster.start_nodes(*first_names)
    cluster.run("node", "wait", *first_names)
    wait_for_tolerance(3)
    cluster.kill_nodes("storage-11")
    wait_for_tolerance(2)
    cluster.start_nodes(last_name)
    cluster.run("node", "wait", last_name)
    cluster.run("node", "drain", "storage-11")  # The repair then starts at once.
    wait_for_tolerance(3)

    assert read_on_original_disks(cluster, uri) == "ok"
