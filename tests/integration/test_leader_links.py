"""A shard's leader that runs, but that a gateway cannot reach, or that loses packets."""

import contextlib
import time
from collections.abc import Callable, Iterator

import pytest

from harness.client import ModelClient
from harness.cluster import Cluster
from harness.firewall import CAN_PARTITION, drop_matching_packets, drop_packets
from harness.load import create_populated_volume, repeat_in_background, run_bench
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(not CAN_PARTITION, reason="nftables needs root")


def get_shard_group(cluster: Cluster) -> dict:
    [volume] = cluster.run_json("volume", "list")
    return cluster.run_json("metadata", "groups")[volume["shard"]]


def get_leader_name(cluster: Cluster) -> str:
    return get_shard_group(cluster)["leader"]


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(lambda: text in " ".join(cluster.get_status()["problems"]), f"status has '{text}'")


@contextlib.contextmanager
def record_write_pauses(volume: ModelClient, record_property: Callable) -> Iterator[None]:
    write_times = [time.monotonic()]

    def write_block() -> None:
        volume.modify(1)
        write_times.append(time.monotonic())

    with repeat_in_background(write_block):
        yield
    record_property("longest_write_pause_seconds",
                    max(end - start for start, end in zip(write_times, write_times[1:])))


def test_gateway_writes_while_it_is_cut_from_the_leader(cluster, record_property):
    volume = create_populated_volume(cluster, size="4M")
    # A gateway notices only a cut link to a leader. Leadership always returns to the preferred one.
    leader = get_shard_group(cluster)["nodes"][0]
    with (drop_packets(cluster, ["gateway-0"], [leader]),
          record_write_pauses(volume, record_property)):
        wait_for_problem(cluster, f"gateway-0 to {leader}")
        wait_until(lambda: get_leader_name(cluster) not in (leader, None), "leadership moves")
    volume.verify()
    cluster.wait_until_healthy()


def test_leadership_leaves_a_node_that_loses_packets(cluster, record_property):
    volume = create_populated_volume(cluster, size="4M")
    leader = get_leader_name(cluster)
    host = cluster.get_nodes()[leader]["host"]
    with (drop_matching_packets(f"ip saddr {host} numgen random mod 100 < 2"),
          record_write_pauses(volume, record_property)):
        start_time = time.monotonic()
        wait_until(lambda: "is_slow=true" in cluster.read_logs()[leader], "the leader notices")
        record_property("detection_seconds", time.monotonic() - start_time)
        wait_for_problem(cluster, f"lose packets: {leader}")
        wait_until(lambda: get_leader_name(cluster) != leader, "leadership moves")
    volume.verify()
    cluster.wait_until_healthy()


def test_leadership_leaves_a_node_that_receives_no_large_packets(cluster, record_property):
    uri = cluster.create_attached_volume("vm", "8M")
    leader = get_leader_name(cluster)
    host = cluster.get_nodes()[leader]["host"]
    with drop_matching_packets(f"ip daddr {host} meta length > 1500"):
        figures = run_bench([uri], "--writes=1", "--queue-depth=256", "--duration=2", "--read-back")
        record_property("longest_write_ms", figures["writes"]["max_ms"])
        assert get_leader_name(cluster) != leader
    cluster.wait_until_healthy()


def test_node_wait_succeeds_with_one_cut_link(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.wait_until_healthy()
    leader = cluster.get_nodes()[cluster.run_json("metadata", "groups")[0]["nodes"][0]]

    with drop_matching_packets(f"ip saddr 127.0.0.1 ip daddr {leader['host']}"):
        cluster.run("node", "wait", "storage-0", "--timeout", 25)
