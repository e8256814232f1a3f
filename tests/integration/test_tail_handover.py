"""Reads while a gateway hands a degraded segment to a worker."""

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.scenarios import SMALL_CLUSTER, get_outcome, restart_on_blank_disks
from harness.waiting import wait_until


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_read_succeeds_during_a_handover(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"a" * BLOCK_SIZE)
    cluster.pause_nodes("worker-0")  # The handover then lasts until its timeout of 6 s.
    with drop_packets(cluster, ["gateway-0"], ["storage-1"]):
        restart_on_blank_disks(cluster, "storage-0")
        wait_until(lambda: "tail handed over" in cluster.read_logs()["gateway-0"],
                   "the gateway hands the tail over")
        cookie, _data = client.begin_read(0, BLOCK_SIZE)
        outcome = get_outcome(client, cookie, 2)
    cluster.resume_nodes("worker-0")

    assert outcome == "ok"
