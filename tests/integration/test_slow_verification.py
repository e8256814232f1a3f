"""Disks are rolled back while a job's verification waits for another node."""

import contextlib
import shutil
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import wait_until
from test_delayed_compaction import THREE_NODES, drop_edits, has_full_redundancy, replace_disks

pytestmark = pytest.mark.skipif(not CAN_PARTITION, reason="partitions need root")


def drop_large_packets(cluster, sender, receiver):
    """Delays the replies to reads, which TCP retransmits after the exit."""
    nodes = cluster.get_nodes()
    return drop_matching_packets(f"ip saddr {nodes[sender]['host']} "
                                 f"ip daddr {nodes[receiver]['host']} meta length > 4000")


@pytest.mark.parametrize("has_late_reply", [False, True])
@pytest.mark.parametrize("node_count, late_indexes, replaced_indexes", [
    pytest.param(11, [10], [3], id="no_spare_host"),
    pytest.param(14, range(6, 14), [3, 4, 5], id="spare_hosts")])
def test_data_survives_a_failure_that_status_tolerates(
        start_cluster, has_late_reply, node_count, late_indexes, replaced_indexes):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": node_count})
    cluster.pause_nodes(*THREE_NODES)
    for name in THREE_NODES:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.old")
    cluster.resume_nodes(*THREE_NODES)
    uri = cluster.create_attached_volume("vm", 4 * MIB)
    client = Client(uri)
    client.write(0, b"d" * client.size)
    time.sleep(7)  # An idle tail is destaged after 5 s.
    start_byte_count = cluster.get_counter("network_bytes_sent", "worker")

    with contextlib.ExitStack() as partition:
        with drop_edits(cluster, "worker-0"):  # The job takes over 1 s, so it verifies its output.
            client.discard(MIB, 3 * MIB)
            wait_until(lambda: cluster.get_counter("network_bytes_sent", "worker") >
                       start_byte_count + MIB * 11 // 8, "a compaction sends 11 fragments")
            time.sleep(1)
            for index in late_indexes if has_late_reply else ():
                partition.enter_context(drop_large_packets(cluster, f"storage-{index}", "worker-0"))
        time.sleep(5)  # The second round of the verification waits from 2 s to 10 s.
        cluster.kill_nodes(*THREE_NODES)
        for name in THREE_NODES:
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}.old").rename(cluster.directory / name)
        cluster.start_nodes(*THREE_NODES)
        time.sleep(0.7)  # The nodes list their referenced fragments.
    cluster.run("node", "wait", *THREE_NODES)
    wait_until(lambda: cluster.get_status()["stored_bytes"] < 2 * MIB, "the compaction commits")
    wait_until(lambda: has_full_redundancy(cluster), "status tolerates 3 failures")
    cluster.wait_until_healthy()
    replace_disks(cluster, *(f"storage-{index}" for index in replaced_indexes))

    cluster.restart_gateways()
    client = Client(uri)
    cookie, contents = client.begin_read(0, MIB)
    assert get_outcome(client, cookie, 60) == "ok"
    assert contents == b"d" * MIB
