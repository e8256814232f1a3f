"""Guards while a gateway has released its lease so that a worker destages the tail."""

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until


@pytest.mark.skipif(not CAN_PARTITION, reason="nft needs root")
@expect_failure("a volume without a lease counts as having no connected writer")
def test_detach_needs_force_during_a_handover(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"a" * BLOCK_SIZE)
    with drop_packets(cluster, ["gateway-0"], ["storage-1"]):
        cluster.run("volume", "detach", "vm", expected_status=1)
        restart_on_blank_disks(cluster, "storage-0")
        wait_until(lambda: "tail handed over" in cluster.read_logs()["gateway-0"],
                   "the gateway hands the tail over")
        result = cluster.run("volume", "detach", "vm", expected_status=None)

    check_promise(result.returncode != 0, "the detach succeeded")
    client.write(0, b"b" * BLOCK_SIZE)
