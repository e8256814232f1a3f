"""`volume info` shows `flattening` until the snapshots of a moved volume have been copied."""

from collections.abc import Callable

import pytest

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import MIB, Cluster
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


def write_volume(cluster: Cluster, data: bytes) -> None:
    client = Client(cluster.attach("vm"))
    client.write(0, data)
    client.disconnect()
    cluster.run("volume", "detach", "vm", "--force")


def is_flattening(cluster: Cluster) -> bool:
    return bool(cluster.run_json("volume", "info", "vm")["flattening"])


def check_stored_bytes_after_flattening(cluster: Cluster, min_bytes: int) -> None:
    wait_until(lambda: not is_flattening(cluster), "the flattening has ended")
    stored_bytes = cluster.run_json("volume", "info", "vm")["stored_bytes"]
    assert stored_bytes >= min_bytes


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """The volume is in shard 2. It and its snapshot each inherit 1 MiB from shard 1."""
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 3})
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("volume", "move", "vm", "--shard", 1)
    write_volume(cluster, generate_data(MIB, seed=1))
    cluster.run("snapshot", "create", "vm@first")
    write_volume(cluster, generate_data(MIB, seed=2))
    cluster.run("volume", "move", "vm", "--shard", 2)
    return cluster


def test_flattening_continues_after_a_rollback(cluster: Cluster) -> None:
    cluster.kill_nodes("worker-0")

    cluster.run("volume", "flatten", "vm")
    cluster.run("snapshot", "rollback", "vm@first", "--yes")
    cluster.start_nodes("worker-0")

    check_stored_bytes_after_flattening(cluster, MIB)


def test_flattening_during_a_removal_copies_the_snapshot(cluster: Cluster) -> None:
    write_volume(cluster, b"a" * BLOCK_SIZE)
    cluster.run("volume", "move", "vm", "--shard", 3)
    cluster.kill_nodes("worker-0")
    cluster.run("metadata", "remove-shard", 2)
    wait_until(lambda: is_flattening(cluster), "the removal flattens the volume")

    cluster.run("volume", "flatten", "vm")
    cluster.start_nodes("worker-0")

    check_stored_bytes_after_flattening(cluster, 2 * MIB)
