"""`volume usage NAME` while a shard that holds neither the volume nor its clone has no quorum."""

import pytest


@pytest.mark.parametrize("has_clone", [False, True])
def test_usage_needs_only_the_shard_of_the_volume(start_cluster, has_clone):
    cluster = start_cluster(metadata_nodes=11, shards=1, storage_nodes=11)
    cluster.run("volume", "create", "vm", "--size", "1M")
    cluster.run("snapshot", "create", "vm@base")
    if has_clone:
        cluster.run("volume", "clone", "vm@base", "copy", "--shard-of", "vm")
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.kill_nodes(*(f"metadata-{index}" for index in range(7, 11)))
    cluster.run("volume", "info", "vm")

    result = cluster.run("volume", "usage", "vm", "--timeout", 10, expected_status=None)

    assert result.returncode == 0, result.stderr
