"""Recoveries of a cluster whose shards or replicas have changed."""

import shutil
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until
from test_listeners import RPC_PORT


def restore_backup_without_second_shard(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    backup_path = cluster.directory / "metadata.backup"
    cluster.run("metadata", "backup", backup_path)
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.run("volume", "create", "vm", "--size", 8 * MIB, "--for-gateway", "gateway-1")
    Client(cluster.attach("vm")).write(0, b"d" * 8 * MIB)
    time.sleep(2)  # The storage nodes learn the position of the new shard.
    restart_on_blank_disks(cluster, *cluster.get_node_names("metadata"))
    wait_until(lambda: cluster.run("metadata", "restore", backup_path, "--yes",
                                   expected_status=None).returncode == 0, "the restore succeeds")
    cluster.run("metadata", "resume-reclamation", "--yes")
    cluster.wait_until_healthy()
    return cluster


def test_shard_can_be_added_again_after_a_restore(start_cluster):
    cluster = restore_backup_without_second_shard(start_cluster)
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.run("volume", "create", "vm", "--size", MIB, "--for-gateway", "gateway-1")
    Client(cluster.attach("vm")).write(0, b"n" * MIB)

    cluster.wait_until_healthy()


def test_restore_reclaims_a_shard_that_the_backup_lacks(start_cluster):
    cluster = restore_backup_without_second_shard(start_cluster)

    wait_until(lambda: cluster.get_status()["raw_used_bytes"] < MIB, "the space is free")


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_forced_quorum_finishes_during_a_replacement(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 8})
    cluster.run("node", "wait", "metadata-7")
    host = cluster.get_nodes()["metadata-7"]["host"]
    # The node sends heartbeats and answers the command, but no leader reaches it.
    with drop_matching_packets(f"ip saddr != 127.0.0.1 ip daddr {host} tcp dport {RPC_PORT}"):
        cluster.run("metadata", "replace", "metadata-2", "metadata-7")
        cluster.pause_nodes("metadata-7")
    time.sleep(2)
    cluster.kill_nodes(*cluster.get_node_names("metadata")[3:])
    wait_until(lambda: "force-quorum" in str(cluster.get_status()), "status suggests it")

    cluster.run("metadata", "force-quorum", "--yes", "--timeout", 120)


def test_dead_nodes_are_replaced_one_at_a_time_after_a_forced_quorum(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 11})
    names = [f"metadata-{index}" for index in range(11)]
    cluster.kill_nodes(*names[:4])
    wait_until(lambda: "force-quorum" in str(cluster.get_status()), "status suggests it")
    cluster.run("metadata", "force-quorum", "--yes")

    for old_name, new_name in zip(names[:4], names[7:]):
        cluster.run("node", "wait", new_name)
        groups = cluster.run_json("metadata", "replace", old_name, new_name, "--wait",
                                  "--timeout", 50)

    assert all(group["settled"] for group in groups)


def test_recovery_from_a_backup_uses_its_layouts(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    backup_path, copy_path = cluster.directory / "metadata.backup", cluster.directory / "disk_copy"
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_extra_metadata_node(cluster, "metadata-3", 0):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 4, "the node registers")
        cluster.kill_nodes("metadata-2")
        shutil.copy(cluster.directory / "metadata-2/disk", copy_path)
        cluster.start_nodes("metadata-2")
        cluster.wait_until_healthy()
        cluster.run("metadata", "replace", "metadata-0", "metadata-3", "--wait")
        cluster.run("metadata", "backup", backup_path)
        cluster.kill_nodes("metadata-0", "metadata-1", "metadata-2")
    for index in (1, 2, 3):
        (cluster.directory / f"metadata-{index}/disk").unlink()
    shutil.copy(copy_path, cluster.directory / "metadata-2/disk")
    cluster.start_nodes("metadata-1", "metadata-2")
    with run_extra_metadata_node(cluster, "metadata-3", 0):
        cluster.run("metadata", "force-quorum", "--backup", backup_path, "--yes")

        groups = cluster.run("metadata", "groups").stdout

    assert "metadata-0" not in groups
    assert "metadata-3" in groups
