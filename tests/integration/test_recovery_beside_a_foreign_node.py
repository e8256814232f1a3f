"""Recoveries while a node with another authority's credentials runs at a known address."""

import shutil

import pytest

from harness.client import Client
from harness.cluster import MIB, run_caldera
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until


def install_foreign_credentials(cluster, name):
    directory = cluster.directory / "foreign_credentials"
    run_caldera("credentials", "create", name, "--role=metadata", "--dir", directory)
    shutil.copy(directory / f"{name}.pem", cluster.directory / "credentials")


def back_up_with_spare_node(cluster, backup_path):
    """Returns a context that runs another cluster's node at the spare node's address."""
    with run_extra_metadata_node(cluster, "metadata-3", 0):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 4, "the node registers")
        cluster.run("metadata", "backup", backup_path)
    install_foreign_credentials(cluster, "metadata-3")
    return run_extra_metadata_node(cluster, "metadata-3", 0)


@pytest.mark.parametrize("command", ["force-quorum", "restore"])
def test_foreign_node_at_a_spare_address_is_ignored(start_cluster, command):
    cluster = start_cluster(**SMALL_CLUSTER)
    backup_path = cluster.directory / "metadata.backup"
    Client(cluster.create_attached_volume("vm", MIB)).write(0, b"first")
    with back_up_with_spare_node(cluster, backup_path):
        cluster.kill_nodes("metadata-0", "metadata-1")

        cluster.run("metadata", command, *([backup_path] if command == "restore" else []), "--yes")

        assert Client(cluster.attach("vm")).read(0, 5) == b"first"


def test_member_with_another_authority_is_not_taken_for_lost(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.kill_nodes("metadata-0", "metadata-1")
    install_foreign_credentials(cluster, "metadata-1")
    cluster.start_nodes("metadata-1")

    refusal = cluster.run("metadata", "force-quorum", "--dry-run", expected_status=1)

    assert "refuses this client" in refusal.stderr


def test_spare_that_received_replicas_after_the_backup_is_not_taken_for_lost(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    backup_path = cluster.directory / "metadata.backup"
    with run_extra_metadata_node(cluster, "metadata-3", 0):
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 4, "the node registers")
        cluster.run("metadata", "backup", backup_path)
        cluster.run("metadata", "replace", "metadata-0", "metadata-3", "--wait")
        Client(cluster.create_attached_volume("vm", MIB)).write(0, b"later")
        cluster.kill_nodes("metadata-2")
    restart_on_blank_disks(cluster, "metadata-0", "metadata-1")
    install_foreign_credentials(cluster, "metadata-3")

    with run_extra_metadata_node(cluster, "metadata-3", 0):
        wait_until(lambda: cluster.read_logs()["metadata-3"].count("metadata node started") == 2,
                   "the node listens")
        refusal = cluster.run("metadata", "force-quorum", "--backup", backup_path, "--dry-run",
                              expected_status=1)

    assert "refuses this client" in refusal.stderr
