"""Disks fail between a compaction's puts and its edit."""

import contextlib
import shutil
import subprocess
import time
import uuid
from collections.abc import Iterator

import pytest

from harness.client import Client, assert_contents, generate_data
from harness.cluster import MIB, Cluster
from harness.firewall import CAN_PARTITION
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(not CAN_PARTITION, reason="partitions need root")

THREE_NODES = ("storage-0", "storage-1", "storage-2")
VOLUME_SIZE = 4 * MIB


def has_full_redundancy(cluster: Cluster) -> bool:
    return cluster.get_status()["tolerated_data_failure_count"] == 3


def replace_disks(cluster: Cluster, *names: str) -> None:
    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.directory / name)
    cluster.start_nodes(*names)
    cluster.run("node", "wait", *names)


@contextlib.contextmanager
def drop_edits(cluster: Cluster, worker: str) -> Iterator[None]:
    """Cuts `worker` from the metadata nodes at its first packet above 8 KiB, which is a put."""
    nodes = cluster.get_nodes()
    hosts = ", ".join(nodes[name]["host"] for name in cluster.get_node_names("metadata"))
    table = f"caldera_test_{uuid.uuid4().hex}"
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""
        table ip {table} {{
            set senders {{ type ipv4_addr; flags dynamic; }}
            chain input {{
                type filter hook input priority 0;
                ip saddr {nodes[worker]["host"]} meta length > 8192 add @senders {{ ip saddr }}
                ip saddr @senders ip daddr {{ {hosts} }} drop
            }}
        }}""")
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


@contextlib.contextmanager
def run_compaction(cluster: Cluster) -> Iterator[tuple[str, bytes]]:
    """Yields a volume's URI and contents when a compaction has stored its output.

    Its edit waits until the exit, or until the session's timeout of 10 s.
    """
    cluster.kill_nodes("worker-1")
    uri = cluster.create_attached_volume("vm", VOLUME_SIZE)
    contents = generate_data(VOLUME_SIZE, "vm")
    client = Client(uri)
    client.write(0, contents)
    time.sleep(7)  # An idle tail is destaged after 5 s.
    start_byte_count = cluster.get_counter("network_bytes_sent", "worker")
    with drop_edits(cluster, "worker-0"):
        client.discard(MIB, VOLUME_SIZE - MIB)
        wait_until(lambda: cluster.get_counter("network_bytes_sent", "worker") >
                   start_byte_count + MIB * 11 // 8, "a compaction sends 11 fragments")
        time.sleep(0.2)  # The nodes reply to the puts.
        yield uri, contents[:MIB].ljust(VOLUME_SIZE, b"\0")
    wait_until(lambda: cluster.get_status()["stored_bytes"] < 2 * MIB, "the compaction commits")


def test_compaction_that_outlasts_a_repair_loses_no_data(start_cluster):
    cluster = start_cluster(storage_nodes=11)

    with run_compaction(cluster) as (uri, contents):
        replace_disks(cluster, *THREE_NODES)
        cluster.start_nodes("worker-1")
        wait_until(lambda: has_full_redundancy(cluster), "the three disks are rebuilt")
        cluster.kill_nodes("worker-1")  # It would repeat the compaction after 5 s.
        replace_disks(cluster, "storage-3")

    cluster.restart_gateways()
    assert_contents(uri, contents)


def test_status_counts_compacted_fragments_that_old_disks_lack(start_cluster):
    cluster = start_cluster(storage_nodes=11)
    cluster.kill_nodes(*THREE_NODES)
    for name in THREE_NODES:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.old")
    cluster.start_nodes(*THREE_NODES)

    with run_compaction(cluster):
        cluster.kill_nodes(*THREE_NODES)
        for name in THREE_NODES:
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}.old").rename(cluster.directory / name)
        cluster.start_nodes(*THREE_NODES)
        cluster.run("node", "wait", *THREE_NODES)
        cluster.start_nodes("worker-1")
        wait_until(lambda: has_full_redundancy(cluster), "the three disks are repaired")
        cluster.kill_nodes("worker-1")  # It would repeat the compaction after 5 s.

    wait_until(lambda: has_full_redundancy(cluster), "status tolerates 3 failures")
    assert cluster.run_json("check", expected_status=None)["missing_fragment_count"] == 0
