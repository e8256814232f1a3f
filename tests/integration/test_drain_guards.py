"""What drains, removals, stops and maintenance must refuse or wait for."""

import pytest

from harness.client import Client, assert_same_data, generate_data
from harness.cluster import GIB, MIB
from harness.scenarios import (SMALL_CLUSTER, can_read, get_outcome, reconfigure_nodes,
                               restart_on_blank_disks, try_write, write_until_full)
from harness.waiting import TIMEOUT_SECONDS, wait_until

OLD_NAMES = [f"storage-{index}" for index in range(4)]
NEW_NAMES = [f"storage-{index}" for index in range(11, 15)]
DATA = generate_data(4 * MIB, "data")


def start_storage_nodes(start_cluster, count, **options):
    return start_cluster(**SMALL_CLUSTER | {"storage_nodes": count} | options)


def get_refusal(cluster, *arguments):
    result = cluster.run(*arguments, expected_status=1)
    return result.stdout + result.stderr


def fill_cluster(cluster, fraction):
    cluster.wait_until_healthy()
    client = Client(cluster.create_attached_volume("vm", GIB))
    for offset in range(0, int(fraction * cluster.get_status()["writable_bytes"]), MIB):
        client.write(offset, b"f" * MIB)


def swap_disks(cluster, names):
    """Restarts each node on its spare disk, which is blank at first."""
    cluster.kill_nodes(*set(names) - set(cluster.get_stopped_node_names()))
    for name in names:
        disk, spare = cluster.directory / name / "disk", cluster.directory / name / "spare"
        previous = disk.rename(cluster.directory / name / "previous")
        if spare.exists():
            spare.rename(disk)
        previous.rename(spare)
        cluster.set_config_value(name, "accept_data_loss", "no")
    cluster.start_nodes(*names)
    cluster.run("node", "wait", *names)


def write_without_new_nodes(cluster):
    cluster.kill_nodes(*NEW_NAMES)
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 11, "the nodes are down")
    uri = cluster.create_attached_volume("vm", len(DATA))
    Client(uri).write(0, DATA)
    return uri


def remove_old_nodes_and_verify(cluster, uri):
    cluster.run("node", "drain", *OLD_NAMES, "--wait")
    cluster.kill_nodes(*OLD_NAMES)
    cluster.run("node", "remove", *OLD_NAMES)
    verify_data(cluster, uri)


def verify_data(cluster, uri):
    cluster.restart_gateways()
    client = Client(uri)
    cookie, contents = client.begin_read(0, len(DATA))
    assert get_outcome(client, cookie, TIMEOUT_SECONDS) == "ok"
    assert_same_data(bytes(contents), DATA)


def test_drain_waits_for_the_sources_of_data_on_interim_disks(start_cluster):
    cluster = start_storage_nodes(start_cluster, 15)
    uri = write_without_new_nodes(cluster)
    swap_disks(cluster, NEW_NAMES)
    cluster.run("node", "drain", *OLD_NAMES)
    wait_until(lambda: not any(drain["fragment_count"]
                               for drain in cluster.run_json("node", "drain-status")),
               "all fragments have moved")

    assert "still draining" in get_refusal(cluster, "node", "drain", *OLD_NAMES, "--wait",
                                           "--timeout", 5)
    assert any("previous copy" in warning for warning in cluster.get_status()["warnings"])
    swap_disks(cluster, NEW_NAMES)
    verify_data(cluster, uri)


def test_drain_waits_for_the_previous_disks_of_its_nodes(start_cluster):
    cluster = start_storage_nodes(start_cluster, 15)
    uri = write_without_new_nodes(cluster)
    cluster.kill_nodes("worker-0")  # It would rebalance.
    cluster.start_nodes(*NEW_NAMES)
    cluster.run("node", "wait", *NEW_NAMES)
    swap_disks(cluster, OLD_NAMES)
    cluster.start_nodes("worker-0")
    cluster.run("node", "drain", *OLD_NAMES)

    assert "still draining" in get_refusal(cluster, "node", "drain", *OLD_NAMES, "--wait",
                                           "--timeout", 5)
    assert all(drain["fragment_count"] for drain in cluster.run_json("node", "drain-status"))
    assert "may hold fragments" in get_refusal(cluster, "node", "remove", *OLD_NAMES)
    swap_disks(cluster, OLD_NAMES)
    remove_old_nodes_and_verify(cluster, uri)


def test_drain_counts_the_data_of_replaced_disks(start_cluster):
    cluster = start_storage_nodes(start_cluster, 14)
    fill_cluster(cluster, 0.8)
    cluster.kill_nodes("worker-0")
    restart_on_blank_disks(cluster, "storage-12", "storage-13")
    cluster.run("node", "wait", "storage-12", "storage-13")

    assert "too little for writes" in get_refusal(cluster, "node", "drain", *OLD_NAMES[:3])


def test_drain_of_down_nodes_needs_space(start_cluster):
    cluster = start_storage_nodes(start_cluster, 14)
    fill_cluster(cluster, 0.86)
    cluster.kill_nodes(*OLD_NAMES[:2])

    assert "too little for writes" in get_refusal(cluster, "node", "drain", *OLD_NAMES[:2])


def test_drain_needs_space_in_enough_racks(start_cluster):
    cluster = start_storage_nodes(start_cluster, 18)
    names = iter(cluster.get_node_names("storage"))
    for index, count in enumerate((7, 3, 3, 2, 3)):
        reconfigure_nodes(cluster, *(next(names) for _ in range(count)), rack=f"uneven-{index}")
    fill_cluster(cluster, 0.68)

    assert "fragments in a rack" in get_refusal(cluster, "node", "drain", "--rack", "uneven-4")
    cluster.run("node", "drain", cluster.get_node_names("storage")[0])


@pytest.mark.parametrize("command", ["node safe-to-stop", "node drain", "maintenance start"])
def test_moved_disk_does_not_count_as_another_host(start_cluster, command):
    cluster = start_storage_nodes(start_cluster, 12)
    hosts = {name: node["host"] for name, node in cluster.get_nodes().items()}
    cluster.set_config_value("storage-1", "host", hosts["storage-0"])
    cluster.set_config_value("storage-1", "rack", "rack-0")
    restart_on_blank_disks(cluster, "storage-1")
    cluster.run("node", "wait", "storage-1")
    reconfigure_nodes(cluster, "storage-1", host=hosts["storage-1"], rack="rack-1")

    assert ": 10 " in get_refusal(cluster, *command.split(), "storage-5")


def test_data_written_during_maintenance_is_readable_without_its_nodes(start_cluster):
    cluster = start_storage_nodes(start_cluster, 18)
    cluster.run("maintenance", "start", *NEW_NAMES)
    cluster.restart_gateways()
    uri = cluster.create_attached_volume("vm", 48 * MIB)
    client = Client(uri)
    for offset in range(0, client.size, MIB // 4):
        client.write(offset, b"m" * (MIB // 4))

    cluster.run("node", "safe-to-stop", *NEW_NAMES)
    cluster.kill_nodes(*NEW_NAMES)
    assert can_read(uri, TIMEOUT_SECONDS, client.size)


def test_full_cluster_reports_enospc_after_the_removal_of_a_node_with_two_disks(start_cluster):
    cluster = start_storage_nodes(start_cluster, 15)
    restart_on_blank_disks(cluster, "storage-14")
    cluster.run("node", "wait", "storage-14")
    cluster.run("node", "drain", "storage-14", "--wait")
    cluster.kill_nodes("storage-14")
    cluster.run("node", "remove", "storage-14")
    client = Client(cluster.create_attached_volume("vm", GIB))
    size = write_until_full(client, TIMEOUT_SECONDS)
    cluster.run("snapshot", "create", "vm@full")

    outcomes = (try_write(client, TIMEOUT_SECONDS, offset, MIB) for offset in range(0, size, MIB))
    assert next(outcome for outcome in outcomes if outcome != "ok") == "ENOSPC"
