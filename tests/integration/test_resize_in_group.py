"""A resize above 64 GiB widens the volume's range, which revokes the holder's lease."""

import time

from harness.client import Client
from harness.cluster import GIB, MIB
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import run_routed_group

INITIAL_SIZE = 100 * GIB


def test_resize_keeps_the_connections_in_a_group(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        cluster.run("volume", "resize", "vm", "--size", INITIAL_SIZE)
        uri = cluster.attach("vm")
        writer, readers = Client(uri), []
        route_to("gateway-1")
        for _ in range(32):
            readers.append(Client(uri))
            time.sleep(1 / 32)  # Spreads their polls.
        for step in range(1, 200):
            cluster.run("volume", "resize", "vm", "--size", INITIAL_SIZE + step * MIB)
            assert try_write(writer, TIMEOUT_SECONDS) == "ok", step
