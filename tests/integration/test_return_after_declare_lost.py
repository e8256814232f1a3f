"""A node that was declared lost returns before a vacated member has caught up."""

import os
import signal
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until

VACANCY_SECONDS = 25
VACATED_NAME = "metadata-2"
MAX_PACKET_SIZE = 9000  # Votes pass, and the entries of the vacated member do not.


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.parametrize("has_uncommitted_write", [
    pytest.param(False, id="idle"),
    pytest.param(True, id="uncommitted_write")])
def test_group_recovers_when_all_nodes_return(start_cluster, has_uncommitted_write):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    cluster.kill_nodes(VACATED_NAME)
    deadline = time.monotonic() + VACANCY_SECONDS
    while time.monotonic() < deadline:
        client.write(0, b"a" * BLOCK_SIZE)
        time.sleep(0.005)

    nodes = cluster.get_nodes()
    leader = wait_until(lambda: cluster.run_json("metadata", "groups")[1]["leader"],
                        "the shard has a leader")
    (follower,) = {"metadata-0", "metadata-1"} - {leader}
    os.kill(nodes[follower]["pid"], signal.SIGSTOP)
    time.sleep(0.02)
    if has_uncommitted_write:
        client.poll_reply(client.begin_write(BLOCK_SIZE, b"b" * BLOCK_SIZE), 0.3)
    cluster.kill_nodes(leader, follower)

    with drop_matching_packets(f"ip saddr {nodes[follower]['host']} "
                               f"ip daddr {nodes[VACATED_NAME]['host']} "
                               f"ip length > {MAX_PACKET_SIZE}"):
        cluster.start_nodes(follower, VACATED_NAME)
        time.sleep(3)
        cluster.run("metadata", "declare-lost", f"{nodes[leader]['host']}:7400", "--yes",
                    "--timeout", 4, expected_status=None)
        cluster.kill_nodes(follower, VACATED_NAME)

    cluster.start_nodes(leader, follower, VACATED_NAME)
    assert can_read(uri, 20), "all nodes run on their current disks, but the read waits"
    assert Client(uri).read(0, BLOCK_SIZE) == b"a" * BLOCK_SIZE
