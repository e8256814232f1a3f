"""Runs release 0.1.0 on the same disks as this release."""

import hashlib
import shutil

import pytest

from harness.client import Client, expect_nbd_error
from harness.cluster import Cluster, run_caldera
from harness.load import create_populated_volume
from harness.releases import run_release
from harness.waiting import wait_until
from test_credentials import list_accepting_nodes
from test_disaster_recovery import move_metadata_disks, start_without_waiting, wait_for_problem
from test_stored_state import NEWEST_FORMAT_VERSION, read_superblock_versions

pytestmark = pytest.mark.previous_release


@pytest.fixture
def old(scratch_directory):
    with run_release("0.1.0", scratch_directory) as cluster:
        yield cluster
    assert not any("formatting" in log for log in cluster.read_logs().values())


def test_rolling_restart_stops_at_the_first_node(old):
    new = Cluster(old.directory)
    volume = create_populated_volume(old)
    refusal = new.run("node", "safe-to-stop", "storage-0", "--wait", expected_status=1)
    assert "cannot be a rolling restart" in refusal.stderr

    for name in ("storage-0", "metadata-0", "worker-0"):
        old.run("node", "safe-to-stop", name, "--wait")
        old.kill_nodes(name)
        run_caldera("dev", "start", name, "--dir", old.directory, "--timeout", 5,
                    expected_status=None)
        old.run("node", "wait", name, "--timeout", 8, expected_status=1)
        volume.modify(20)
        if name not in old.get_stopped_node_names():
            old.kill_nodes(name)
        old.start_nodes(name)
        old.run("node", "wait", name)
    volume.verify()
    old.wait_until_consistent()


def test_previous_release_opens_the_disks_until_the_finalization(old):
    new = Cluster(old.directory)
    volume = create_populated_volume(old)
    for index, cluster in enumerate((new, old, new)):
        old.kill_nodes(*old.get_node_names())
        cluster.start_all()
        volume.reconnect()
        volume.verify()
        cluster.run("snapshot", "create", "--all", f"snapshot-{index}")
        create_populated_volume(cluster, f"added-{index}", "1M").verify()
        volume.modify(1500)  # Enough for checkpoints, destaging and compaction.
        cluster.wait_until_consistent()

    new.run("cluster", "finalize-upgrade", "--yes")
    wait_until(lambda: read_superblock_versions(new) == {NEWEST_FORMAT_VERSION},
               "every superblock is raised")
    new.stop_all()
    for role in ("storage", "metadata"):
        disk_path = old.directory / f"{role}-0/disk"
        digest = hashlib.sha256(disk_path.read_bytes()).digest()
        refusal = run_caldera("run", role, "--config", old.directory / f"config/{role}-0.toml",
                              expected_status=1, binary=old.binary)
        assert f"format version {NEWEST_FORMAT_VERSION}" in refusal.stderr
        assert hashlib.sha256(disk_path.read_bytes()).digest() == digest
    new.start_all()
    volume.verify()


def test_clients_are_told_apart_before_and_after_a_return_to_the_previous_release(old):
    new = Cluster(old.directory)
    volume = create_populated_volume(old, size="1M")
    for cluster in (new, old, new):
        old.kill_nodes(*old.get_node_names())
        cluster.start_all()
        previous_uri = volume.uri
        volume.reconnect()
        volume.modify(5)
        volume.reconnect(cluster.attach("vm"))
        volume.modify(5)
        if cluster is new:
            new.kill_nodes(*new.get_node_names())
            new.start_all()
            with expect_nbd_error("EPERM"):
                Client(previous_uri).write(0, b"displaced")
    volume.reconnect()
    volume.modify(5)
    volume.verify()


def test_forced_quorum_recovers_a_checkpoint_of_the_previous_release(old):
    new = Cluster(old.directory)
    volume = create_populated_volume(old, size="1M")
    # The leaders send checkpoints to a blank disk, and no command of the cluster group follows.
    old.kill_nodes("metadata-6")
    shutil.rmtree(old.directory / "metadata-6")
    old.start_nodes("metadata-6")
    old.run("node", "wait", "metadata-6")
    old.wait_until_healthy()
    assert "raft_checkpoint_installed: group=0" in "".join(old.read_logs().values())
    move_metadata_disks(old, old.directory / "majority", count=4)
    start_without_waiting(new)
    wait_for_problem(new, "caldera metadata force-quorum")

    new.run("metadata", "force-quorum", "--yes")

    volume.reconnect(new.attach("vm"))
    volume.verify()


def test_credentials_without_a_role_work_until_they_are_revoked(old):
    new = Cluster(old.directory)
    directory = old.directory / "credentials"
    volume = create_populated_volume(old)
    old.stop_all()
    new.start_all()
    revoke = ("credentials", "revoke", "--without-role", "--yes")
    assert {entry["role"] for entry in new.run_json("credentials", "list")} == {"none"}
    assert "its own credentials" in new.run(*revoke, expected_status=1).stderr

    names = ["client", *new.get_node_names()]
    for name in names:
        (directory / f"{name}.pem").rename(directory / f"{name}.old")
    run_caldera("credentials", "create", *names, "--dir", directory)
    assert "running nodes" in new.run(*revoke, expected_status=1).stderr
    new.stop_all()
    new.start_all()
    assert "finalize-upgrade" in new.run(*revoke, expected_status=1).stderr
    new.run("cluster", "finalize-upgrade", "--yes")
    assert list_accepting_nodes(new, directory / "gateway-0.old") == new.get_node_names()

    new.run(*revoke)

    assert not list_accepting_nodes(new, directory / "gateway-0.old")
    volume.verify()
