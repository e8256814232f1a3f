"""A cluster on blank metadata disks must not change the format of an unfinalized upgrade."""

import contextlib
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import DEFAULT_OPTIONS, MIB, Cluster
from harness.releases import RELEASE_DIRECTORY
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until

pytestmark = [pytest.mark.previous_release,
              pytest.mark.parametrize("is_blank", [False, True], ids=["own_disks", "blank_disks"])]


@contextlib.contextmanager
def run_partial_upgrade(directory, old_role):
    """Yields a cluster for each release, and a URI. Only the nodes of `old_role` run 0.3.0."""
    old, new = Cluster(directory, RELEASE_DIRECTORY / "0.3.0/caldera"), Cluster(directory)
    try:
        old.start_all(**DEFAULT_OPTIONS | SMALL_CLUSTER)
        uri = old.create_attached_volume("vm", MIB)
        Client(uri).write(0, b"a" * BLOCK_SIZE)
        old.run("metadata", "backup", directory / "metadata.backup")
        names = [name for name, node in old.get_nodes().items() if node["role"] != old_role]
        old.kill_nodes(*names)
        new.start_nodes(*names)
        assert can_read(uri, 20)
        yield old, new, uri
    finally:
        new.stop_all()


def restart_metadata_nodes(cluster, renames_disks, old_name="disk", new_name="unmounted"):
    names = cluster.get_node_names("metadata")
    cluster.kill_nodes(*names)
    for name in names if renames_disks else []:
        (cluster.directory / name / old_name).rename(cluster.directory / name / new_name)
    cluster.start_nodes(*names)
    time.sleep(20 if renames_disks and old_name == "disk" else 5)  # Every node loads a view.


def test_old_storage_nodes_serve_when_the_metadata_disks_return(scratch_directory, is_blank):
    with run_partial_upgrade(scratch_directory, old_role="storage") as (_, new, uri):
        restart_metadata_nodes(new, is_blank)
        restart_metadata_nodes(new, is_blank, "unmounted", "disk")

        assert new.get_stopped_node_names() == []
        assert can_read(uri, 10)


def test_old_release_starts_again_before_the_finalization(scratch_directory, is_blank):
    with run_partial_upgrade(scratch_directory, old_role=None) as (old, new, _):
        restart_metadata_nodes(new, is_blank)
        restart_metadata_nodes(new, is_blank, "unmounted", "disk")
        assert new.get_status()["format_version"] == 3

        new.kill_nodes("storage-0")
        old.start_nodes("storage-0")
        time.sleep(2)
        assert new.get_stopped_node_names() == [], new.read_logs()["storage-0"][-120:]


def test_restore_keeps_the_format_and_an_old_gateway(scratch_directory, is_blank):
    with run_partial_upgrade(scratch_directory, old_role="gateway") as (_, new, _):
        restart_metadata_nodes(new, is_blank)
        new.run("metadata", "restore", scratch_directory / "metadata.backup", "--yes")
        assert new.get_status()["format_version"] == 3
        wait_until(lambda: "Reclamation is suspended" in str(new.get_status()["problems"]),
                   "the recovery finishes")

        assert can_read(new.attach("vm"), 10)
