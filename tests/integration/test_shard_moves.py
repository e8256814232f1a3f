"""Volumes move between shards, and shards are removed, under verified load."""

import itertools
from collections.abc import Callable
from pathlib import Path

from harness.client import ModelClient, assert_contents
from harness.cluster import MIB, Cluster
from harness.load import (create_populated_volume, repeat_in_background,
                          verify_cached_and_stored_data)
from harness.waiting import wait_until


def get_shard(cluster: Cluster, name: str) -> int:
    return int(cluster.run_json("volume", "info", name)["shard"])


def create_snapshot(cluster: Cluster, volume: ModelClient, name: str) -> bytes:
    cluster.run("snapshot", "create", name)
    return bytes(volume.contents)


def verify_snapshot(cluster: Cluster, name: str, expected: bytes) -> None:
    assert_contents(cluster.run("snapshot", "attach", name).stdout.strip(), expected)
    cluster.run("snapshot", "detach", name)


def test_moves_survive_leader_kills(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(shards=3)
    volume = create_populated_volume(cluster, size="8M")
    snapshot = create_snapshot(cluster, volume, "vm@first")
    shards = itertools.cycle([2, 3, 1])

    def move_volume() -> None:
        shard = next(shards)
        cluster.run("volume", "move", "vm", "--shard", shard, "--wait")
        assert get_shard(cluster, "vm") == shard

    def modify_and_read() -> None:
        volume.modify(10)
        assert volume.client.read_all() == volume.contents

    with repeat_in_background(modify_and_read), repeat_in_background(move_volume):
        for name in ("cluster", "shard-1", "shard-2", "shard-3"):
            groups = {group["name"]: group for group in cluster.run_json("metadata", "groups")}
            leader = groups[name]["leader"] or groups[name]["nodes"][0]
            cluster.kill_nodes(leader)
            cluster.start_nodes(leader)
    verify_cached_and_stored_data(cluster, volume)
    verify_snapshot(cluster, "vm@first", snapshot)
    cluster.delete_all_volumes()
    cluster.wait_until_consistent()


def test_removed_shard_leaves_volumes_clones_and_uris_working(cluster: Cluster) -> None:
    volume = create_populated_volume(cluster, size="8M")
    first = create_snapshot(cluster, volume, "vm@first")
    volume.modify(20)
    second = create_snapshot(cluster, volume, "vm@second")
    cluster.run("volume", "clone", "vm@first", "clone")
    with repeat_in_background(lambda: volume.modify(5)):
        groups = cluster.run_json("metadata", "remove-shard", "shard-1", "--wait")
    assert [group["removed"] for group in groups] == [False, True, False]
    assert cluster.get_status()["shard_count"] == 1
    assert {get_shard(cluster, name) for name in ("vm", "clone")} == {2}
    verify_cached_and_stored_data(cluster, volume)
    verify_snapshot(cluster, "vm@first", first)
    verify_snapshot(cluster, "vm@second", second)
    assert_contents(cluster.attach("clone"), first)
    assert "last one" in cluster.run("metadata", "remove-shard", 2, expected_status=1).stderr
    assert "removed" in cluster.run("volume", "move", "vm", "--shard", 1, expected_status=1).stderr
    cluster.wait_until_consistent()


def test_incremental_backup_continues_after_a_move(cluster: Cluster,
                                                   scratch_directory: Path) -> None:
    volume = create_populated_volume(cluster, size="8M")
    create_snapshot(cluster, volume, "vm@first")
    full, incremental = scratch_directory / "full", scratch_directory / "incremental"
    cluster.run("backup", "create", "vm@first", full)
    cluster.run("volume", "move", "vm", "--shard", 2, "--wait")
    volume.write_at(0, 4096)
    second = create_snapshot(cluster, volume, "vm@second")
    cluster.run("backup", "create", "vm@second", incremental, "--base", full)
    assert incremental.stat().st_size < full.stat().st_size / 100
    cluster.run("backup", "restore", incremental, "restored")
    assert_contents(cluster.attach("restored"), second)


def test_invalid_moves_are_usage_errors(cluster: Cluster) -> None:
    cluster.run("volume", "create", "vm", "--size", "1M")
    for options in ([], ["--shard", "0"], ["--shard", "3"], ["--shard", "one"],
                    ["--shard", "2", "--gateway", "gateway-0"]):
        cluster.run("volume", "move", "vm", *options, expected_status=2)
    cluster.run("volume", "move", "vm", "absent", "--shard", 2, expected_status=1)
    cluster.run("metadata", "remove-shard", 3, expected_status=1)
    assert get_shard(cluster, "vm") == 1


def test_used_bytes_follow_a_volume(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(shards=3)
    volume = ModelClient(cluster.create_attached_volume("vm", "4M"))
    volume.write_at(0, 2 * MIB)
    cluster.run("snapshot", "create", "vm@first")
    for shard in 2, 3:
        volume.write_at(shard * MIB, MIB)
        cluster.run("volume", "move", "vm", "--shard", shard)

    def has_expected_rows(*name: str) -> bool:
        rows = cluster.run_json("volume", "usage", *name)
        return {row["name"]: row["used_bytes"] for row in rows} == {"vm@first": 2 * MIB,
                                                                    "vm": 2 * MIB}

    wait_until(has_expected_rows, "the workers have measured all versions")
    assert has_expected_rows("vm")
    for info in cluster.run_json("volume", "info", "vm"), *cluster.run_json("volume", "list"):
        assert (info["used_bytes"], info["snapshot_used_bytes"]) == (2 * MIB, 2 * MIB)
