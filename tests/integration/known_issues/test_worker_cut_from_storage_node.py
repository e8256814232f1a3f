"""Overwrites of a nearly full cluster whose worker cannot reach one storage node."""

import random
import time

import pytest

from harness.client import Client, generate_data
from harness.cluster import KIB, MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, get_outcome

FILL_PERCENT = 94  # Of the initial `writable_bytes`, of which 11 hosts hold 92%.
WRITE_SIZE = 512 * KIB
FAULT_SECONDS = 45


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("cleaning moves the data to the hosts that the worker reaches, and fills them")
def test_overwrites_get_no_enospc(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12, "disk_size": "16M"})
    size = cluster.get_status()["writable_bytes"] * FILL_PERCENT // 100 // MIB * MIB
    client = Client(cluster.create_attached_volume("vm", size))
    for offset in range(0, size, MIB):
        client.write(offset, generate_data(MIB, offset))
    nodes = cluster.get_nodes()
    data = generate_data(WRITE_SIZE, "overwrite")
    generator = random.Random(0)

    with drop_matching_packets(
            f"ip saddr {nodes['worker-0']['host']} ip daddr {nodes['storage-0']['host']} "
            "ip protocol tcp", verdict="reject with tcp reset"):
        deadline = time.monotonic() + FAULT_SECONDS
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            cookie = client.begin_write(generator.randrange(0, size, WRITE_SIZE), data)
            outcome = get_outcome(client, cookie, remaining_seconds)
            check_promise(outcome != "ENOSPC", "an overwrite got ENOSPC")
            assert outcome in ("ok", "timeout")
