"""The garbage of waiting writes, if a link passes small packets but resets every transfer."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.known_issue import check_promise
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS

VOLUME_COUNT = 8
FAULT_SECONDS = 10
MAX_PACKET_SIZE = 1500


def check_space_beside_waiting_writes(start_cluster: Callable[..., Cluster],
                                      max_packet_size: int) -> None:
    """Writes wait for a host whose link resets packets over `max_packet_size`."""
    cluster = start_cluster(**SMALL_CLUSTER)
    clients = [Client(cluster.create_attached_volume(f"vm-{index}", MIB))
               for index in range(VOLUME_COUNT)]
    nodes = cluster.get_nodes()
    initial_bytes = min_bytes = cluster.get_status()["writable_bytes"]

    with ThreadPoolExecutor(VOLUME_COUNT) as executor, drop_matching_packets(
            f"ip saddr {nodes['gateway-0']['host']} ip daddr {nodes['storage-0']['host']} "
            f"ip length > {max_packet_size} ip protocol tcp", verdict="reject with tcp reset"):
        writes = [executor.submit(try_write, client, TIMEOUT_SECONDS, length=MIB)
                  for client in clients]
        deadline = time.monotonic() + FAULT_SECONDS
        while time.monotonic() < deadline:
            min_bytes = min(min_bytes, cluster.get_status()["writable_bytes"])
            time.sleep(0.5)

    outcomes = {write.result() for write in writes}
    check_promise(min_bytes > initial_bytes // 2 and outcomes == {"ok"},
                  f"{VOLUME_COUNT} waiting writes of 1 MiB lowered writable_bytes from "
                  f"{initial_bytes} to {min_bytes}, and ended with {outcomes}")


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_waiting_writes_leave_free_space(start_cluster):
    check_space_beside_waiting_writes(start_cluster, MAX_PACKET_SIZE)
