"""Runs releases 0.3.0 and 0.4.0 on the same disks as this release."""

import hashlib
import shutil

import pytest

from harness.cluster import Cluster, run_caldera
from harness.load import create_populated_volume
from harness.releases import run_release
from harness.waiting import wait_until
from test_disaster_recovery import move_metadata_disks, start_without_waiting, wait_for_problem
from test_stored_state import NEWEST_FORMAT_VERSION, read_superblock_versions

pytestmark = pytest.mark.previous_release


@pytest.fixture(params=["0.3.0", "0.4.0"])
def old(scratch_directory, request):
    with run_release(request.param, scratch_directory) as cluster:
        yield cluster
    assert not any("formatting" in log for log in cluster.read_logs().values())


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
