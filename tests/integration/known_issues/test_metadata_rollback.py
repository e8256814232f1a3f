"""Witnesses that are down."""

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read, try_write


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("a volume opens only once 4 witnesses have stored its last write")
def test_volume_with_an_unwitnessed_write_opens_with_three_storage_hosts(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    storage_names = cluster.get_node_names("storage")
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    client.write(MIB // 2, b"a" * BLOCK_SIZE)
    with drop_packets(cluster, cluster.get_node_names("metadata"), storage_names[3:]):
        assert try_write(client, 2, MIB // 2) == "timeout"
        cluster.kill_nodes("gateway-0", *storage_names[3:])
    cluster.start_nodes("gateway-0")

    check_promise(can_read(uri, 15), "the read of an unallocated block waits")
