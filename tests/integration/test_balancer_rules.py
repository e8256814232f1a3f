"""The rules of docs/balancing.md for moves between shards."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.load import repeat_in_background
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes
from harness.waiting import wait_until
from test_moved_snapshots import get_shard


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER | {"shards": 4})


@pytest.fixture
def start_guest(cluster):
    """A function that creates an unpinned volume in `shard`, and reads it at `rate` a second."""
    def start_reads(name, shard, rate):
        cluster.run("volume", "create", name, "--size", MIB)
        cluster.run("volume", "move", name, "--shard", shard, "--no-pin")
        client = Client(cluster.attach(name))
        stack.enter_context(
            repeat_in_background(lambda: (client.read(0, BLOCK_SIZE), time.sleep(1 / rate))))

    with contextlib.ExitStack() as stack:
        yield start_reads


def test_renamed_volume_counts_toward_the_shards_of_its_gateway(cluster, start_guest):
    for shard, (name, rate) in enumerate({"database": 150, "web": 20, "files": 20}.items(), 1):
        start_guest(name, shard, rate)
    cluster.run("volume", "rename", "database", "renamed")

    wait_until(lambda: len({get_shard(cluster, name) for name in ("renamed", "web", "files")}) <= 2,
               "the active volumes are in at most 2 shards")


def test_volume_that_is_pinned_during_a_round_stays(cluster, start_guest):
    for shard, (name, rate) in enumerate({"database": 150, "web": 10, "pinned": 10}.items(), 1):
        start_guest(name, shard, rate)
    time.sleep(25)  # The first round follows 25 to 30 s after the first request.
    storage_names = cluster.get_node_names("storage")
    cluster.pause_nodes(*storage_names)  # The operator's move then overlaps that round.
    with ThreadPoolExecutor() as executor:
        move = executor.submit(cluster.run, "volume", "move", "pinned", "--shard", 4)
        time.sleep(8)
        cluster.resume_nodes(*storage_names)
        move.result()
    time.sleep(15)

    assert get_shard(cluster, "pinned") == 4


@pytest.mark.large
def test_cooldown_outlasts_a_leader_change(cluster, start_guest):
    for name, shard, rate in (("database", 1, 80), ("web", 2, 5), ("files", 3, 5)):
        start_guest(name, shard, rate)
    time.sleep(40)
    if get_shard(cluster, "web") != 1:
        pytest.skip("the balancer has not moved web to shard 1")
    reconfigure_nodes(cluster, cluster.run_json("metadata", "groups")[0]["leader"])
    start_guest("cache", 2, 400)
    start_guest("mail", 3, 5)
    time.sleep(60)

    assert get_shard(cluster, "web") == 1
