"""C9 and C10: reads need no witness of their shard, and discards of whole blocks only four."""

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.scenarios import SMALL_CLUSTER, can_read, get_outcome, try_write
from harness.waiting import wait_until


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.parametrize("writes_other_volume", [False, True])
def test_idle_volume_is_readable_while_metadata_is_cut_from_storage(start_cluster,
                                                                    writes_other_volume):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    Client(uri).write(0, b"a" * MIB)
    cluster.restart_gateways()
    other_client = Client(cluster.create_attached_volume("other", MIB))
    other_client.write(0, b"o" * BLOCK_SIZE)

    with drop_packets(cluster, cluster.get_node_names("metadata"),
                      cluster.get_node_names("storage")):
        if writes_other_volume:
            try_write(other_client, 0.5)
        assert can_read(uri, 25), "the read of an idle volume hangs"


@pytest.mark.parametrize("delays_commit", [False, True])
def test_discard_succeeds_with_ten_hosts_behind_a_waiting_write(start_cluster, delays_commit):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"a" * BLOCK_SIZE)
    leader_name = wait_until(lambda: cluster.run_json("metadata", "groups")[1]["leader"],
                             "the shard has a leader")
    follower_names = set(cluster.get_node_names("metadata")) - {leader_name}
    if delays_commit:
        cluster.pause_nodes(*follower_names)
        try_write(client, 1.5)
        cluster.kill_nodes("storage-0")
        cluster.resume_nodes(*follower_names)
    else:
        cluster.kill_nodes("storage-0")
        try_write(client, 1.5)
    client.discard(BLOCK_SIZE, BLOCK_SIZE)
    client.poll_until(lambda: False, 3)

    outcome = get_outcome(client, client.handle.aio_trim(MIB, 0), 20)
    assert outcome == "ok", f"the discard ended with {outcome}"


def test_discard_waits_for_a_fourth_storage_host(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"d" * BLOCK_SIZE)
    cluster.kill_nodes(*cluster.get_node_names("storage")[3:])

    cookie = client.handle.aio_trim(BLOCK_SIZE, 0)
    assert not client.poll_reply(cookie, 10), "the discard was acknowledged with three witnesses"
    cluster.start_nodes(cluster.get_node_names("storage")[3])
    client.wait_for_reply(cookie)
