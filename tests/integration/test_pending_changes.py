"""Changes that wait for 4 witnesses must not block those that need no storage node."""

import time

import pytest

from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER


def kill_storage_nodes(cluster, remaining_count):
    cluster.kill_nodes(*cluster.get_node_names("storage")[remaining_count:])
    time.sleep(10)


@pytest.mark.parametrize("change", [
    pytest.param(["snapshot", "create", "first@backup", "second@backup"], id="group_snapshot"),
    pytest.param(["volume", "rename", "first", "renamed"], id="rename")])
def test_detach_after_a_change_has_timed_out(start_cluster, change):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "first", "--size", MIB)
    cluster.run("volume", "create", *(f"filler-{index}" for index in range(300)), "--size", MIB)
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.run("volume", "create", "second", "--size", MIB)
    assert cluster.run_json("volume", "info", "first")["shard"] == 1
    assert cluster.run_json("volume", "info", "second")["shard"] == 2
    cluster.run("volume-group", "set", "vm", "first", "second")
    cluster.attach("first")
    kill_storage_nodes(cluster, 3)
    assert cluster.run(*change, "--timeout", 3, expected_status=None).returncode != 0

    results = [cluster.run("volume", "detach", name, "--force", "--timeout", 10,
                           expected_status=None) for name in ("first", "renamed")]
    assert any(result.returncode == 0 for result in results), results[0].stderr


def test_schedule_expires_snapshots_in_a_storage_outage(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    kill_storage_nodes(cluster, 3)
    cluster.run("schedule", "set", "frequent", "--every", "2s", "--keep", 2)
    time.sleep(13)

    snapshot_count = len(cluster.run_json("snapshot", "list", "vm"))
    assert snapshot_count <= 3, f"{snapshot_count} snapshots exist with --keep 2"
