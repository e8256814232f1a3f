"""Commands while a metadata node of release 0.3.0 leads a group."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import MIB, Cluster
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER

pytestmark = pytest.mark.previous_release

LEADER_RETURN_SECONDS = 36


def upgrade_before_outage(old, names):
    """Upgrades the nodes `names`, and leaves 3 storage hosts. metadata-N then leads group N."""
    new = Cluster(old.directory)
    for name in names:
        new.kill_nodes(name)
        new.start_nodes(name)
        new.wait_until_healthy()
    time.sleep(LEADER_RETURN_SECONDS)
    new.run("volume", "create", "vm", "--size", MIB)
    new.kill_nodes(*new.get_node_names("storage")[3:])
    time.sleep(10)
    return new


def try_rename(cluster, timeout_seconds):
    return cluster.run("volume", "rename", "vm", "renamed", "--timeout", timeout_seconds,
                       expected_status=None).returncode == 0


def test_rename_waits_for_witnesses_under_an_old_cluster_leader(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old:
        new = upgrade_before_outage(old, ["metadata-1", "metadata-2"])

        assert not try_rename(new, 4), "the rename was acknowledged with 3 witnesses"


def test_waiting_rename_ends_under_an_old_shard_leader(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER | {"metadata_nodes": 7}) as old:
        new = upgrade_before_outage(old, ["metadata-0", "metadata-1"])
        with ThreadPoolExecutor(1) as executor:
            is_renamed = executor.submit(try_rename, new, 20)
            time.sleep(3)
            new.kill_nodes("metadata-1")
            new.start_nodes(*new.get_node_names("storage")[3:])

        assert is_renamed.result(), "the rename failed after the storage nodes' return"


def test_usage_lists_dependents_under_an_old_shard_leader(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old:
        old.run("volume", "create", "image", "--size", MIB)
        old.run("snapshot", "create", "image@first")
        old.run("volume", "clone", "image@first", "vm")

        usage = Cluster(old.directory).run_json("volume", "usage", "image")[0]
        assert usage["dependents"] == ["vm"], "the clone is not listed"
