"""A restore creates a volume in a working shard, while an unrelated shard has no quorum."""

from harness.scenarios import SMALL_CLUSTER


def test_restore_needs_no_unrelated_shard(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 11})
    backup_path = scratch_directory / "first.backup"
    cluster.run("volume", "create", "vm", "--size", "1M")
    cluster.run("snapshot", "create", "vm@first")
    cluster.run("backup", "create", "vm@first", backup_path)
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.run("metadata", "remove-shard", 2, "--wait")
    cluster.kill_nodes(*(f"metadata-{index}" for index in range(7, 11)))  # Only in shard 2.
    cluster.create_attached_volume("created", "1M")

    cluster.run("backup", "restore", backup_path, "restored")
