"""C9 and C10: reads and discards of whole blocks must not need the witnesses of their shard."""

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read, get_outcome, try_write
from harness.waiting import wait_until


def parametrize_trigger(name, reason):
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=expect_failure(reason))])


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@parametrize_trigger("writes_other_volume", "an open waits for the shard's last commit of any map")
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
        check_promise(can_read(uri, 25), "the read of an idle volume hangs")


@parametrize_trigger("delays_commit", "a rewrite holds an exclusive lock while it awaits 11 hosts")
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
    check_promise(outcome == "ok", f"the discard ended with {outcome}")
