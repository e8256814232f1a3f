"""Replicas that have abandoned the fork of disks from before `rebalance --replicas`."""

import contextlib
import subprocess
import time

import pytest

from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.load import create_populated_volume
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(not CAN_PARTITION, reason="nft needs root")

OLD_NAMES = [f"metadata-{index}" for index in range(3)]
NEW_NAMES = [f"metadata-{index}" for index in range(3, 7)]


@pytest.fixture
def grown_cluster(start_cluster):
    """Has a copy of each metadata disk from the time of 3 replicas."""
    cluster = start_cluster(**SMALL_CLUSTER)
    volume = create_populated_volume(cluster, size="1M")
    cluster.pause_nodes(*OLD_NAMES)
    for name in OLD_NAMES:
        subprocess.run(["cp", "--sparse=always", cluster.directory / name / "disk",
                        cluster.directory / f"{name}.copy"], check=True)
    cluster.resume_nodes(*OLD_NAMES)
    with contextlib.ExitStack() as stack:
        for index, name in enumerate(NEW_NAMES):
            stack.enter_context(run_extra_metadata_node(cluster, name, index))
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 7, "the nodes register")
        cluster.wait_until_healthy()
        cluster.run("metadata", "rebalance", "--replicas", 7, "--wait")
        volume.modify(50)
        time.sleep(2)  # The witnesses store the positions of the grown groups.
        yield cluster, volume


def partition_nodes(cluster, first_names, second_names):
    hosts = {name: node["host"] for name, node in cluster.get_nodes().items()}
    subnet = hosts[OLD_NAMES[-1]].rpartition(".")[0]
    hosts |= {name: f"{subnet}.{100 + index}" for index, name in enumerate(NEW_NAMES)}
    first, second = (", ".join(map(hosts.get, names)) for names in (first_names, second_names))
    return drop_matching_packets(f"ip saddr {{ {first} }} ip daddr {{ {second} }}",
                                 f"ip saddr {{ {second} }} ip daddr {{ {first} }}")


def start_fork(cluster):
    with partition_nodes(cluster, OLD_NAMES, NEW_NAMES):
        cluster.kill_nodes(*OLD_NAMES)
        for name in OLD_NAMES:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name / "disk")
        cluster.start_nodes(*OLD_NAMES)
        time.sleep(5)  # The old disks elect their leaders.


def count_log_events(cluster, event):
    return sum(log.count(event) for log in cluster.read_logs().values())


def is_healthy(cluster):
    return cluster.get_status()["health"] == "ok"


def test_group_continues_while_two_old_disks_keep_their_fork(grown_cluster):
    cluster, volume = grown_cluster
    with partition_nodes(cluster, OLD_NAMES[1:], NEW_NAMES):
        start_fork(cluster)
        wait_until(lambda: count_log_events(cluster, "raft_fork_abandoned") >= 2,
                   "metadata-0 abandons the forks of both groups", 60)
        time.sleep(3)
        cluster.kill_nodes(OLD_NAMES[0])
        cluster.start_nodes(OLD_NAMES[0])
        time.sleep(5)

    wait_until(lambda: is_healthy(cluster), "health is ok")
    assert not count_log_events(cluster, "raft_group_halted"), "a group has halted"
    volume.verify()
