"""The source of an unfinished `force-quorum` returns after the other replicas have served."""

import contextlib
import time
import tomllib

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets, drop_packets
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(not CAN_PARTITION, reason="nft needs root")

SOURCE_NAME = "metadata-0"
PEER_NAMES = ["metadata-1", "metadata-2"]
PEER_DELAY_SECONDS = 10
REJOIN_DELAY_SECONDS = 6


@contextlib.contextmanager
def isolate_source(cluster, names):
    with drop_packets(cluster, [SOURCE_NAME], names), drop_packets(cluster, names, [SOURCE_NAME]):
        yield


def start_forced_quorum(cluster):
    """Returns whether the generation has started. Without storage nodes it cannot finish."""
    cluster.run("metadata", "force-quorum", "--yes", "--timeout", 12, expected_status=1)
    return "raft_generation_started: group=0" in cluster.read_logs()[SOURCE_NAME]


def serve_without_source(cluster, uri):
    host = cluster.get_nodes()[SOURCE_NAME]["host"]

    def declare_source_lost():
        cluster.run("metadata", "declare-lost", source_address, "--yes", "--timeout", 10,
                    expected_status=None)
        return can_read(uri, 3)

    source_address = tomllib.loads(
        (cluster.directory / f"config/{SOURCE_NAME}.toml").read_text())["address"]
    with drop_matching_packets(f"ip saddr 127.0.0.1 ip daddr {host}"):
        cluster.start_nodes(*PEER_NAMES)
        wait_until(declare_source_lost, "the other replicas serve")
        Client(uri).write(0, b"b" * BLOCK_SIZE)


def check_return_of_source(cluster, restarted_names=(), forces_quorum=True):
    """The source's links to its peers return PEER_DELAY_SECONDS after its other links."""
    cluster.wait_until_healthy()
    uri = cluster.create_attached_volume("vm", MIB)
    Client(uri).write(0, b"a" * BLOCK_SIZE)
    other_names = cluster.get_nodes().keys() - cluster.get_node_names("metadata")
    cluster.kill_nodes(*PEER_NAMES)
    with contextlib.ExitStack() as peer_partition:
        with isolate_source(cluster, other_names):
            time.sleep(3)  # The source's election timeout expires.
            if forces_quorum:
                wait_until(lambda: start_forced_quorum(cluster), "the generation starts")
            peer_partition.enter_context(isolate_source(cluster, PEER_NAMES))
            serve_without_source(cluster, uri)
        cluster.kill_nodes(*restarted_names)
        cluster.start_nodes(*restarted_names)
        time.sleep(PEER_DELAY_SECONDS)
    time.sleep(REJOIN_DELAY_SECONDS)

    cluster.restart_gateways()
    if not can_read(uri, 5):
        uri = cluster.run("volume", "attach", "vm", "--force", "--timeout", 5,
                          expected_status=None).stdout.strip()
        assert uri and can_read(uri, 5), f"reads stall: {cluster.get_status()['problems']}"
    data = Client(uri).read(0, BLOCK_SIZE)
    assert data == b"b" * BLOCK_SIZE, f"the block starts with {data[:1]}, expected b'b'"


def test_returning_source_keeps_later_writes_after_all_storage_nodes_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    check_return_of_source(cluster, restarted_names=cluster.get_node_names("storage"))
