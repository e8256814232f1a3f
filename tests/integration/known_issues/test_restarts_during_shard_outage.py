"""Overwrites in a working shard after storage nodes have restarted while another shard is down."""

import random

from harness.client import Client, generate_data
from harness.cluster import KIB, MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, get_outcome, reconfigure_nodes
from soak.support import add_second_shard, run_shard_nodes

VOLUME_SIZE = 96 * MIB  # About 40% of the capacity.
WRITE_SIZE = 16 * KIB
OVERWRITTEN_MIB = 400
STALL_SECONDS = 20


@expect_failure("a restarted disk is unconfirmed for all shards until every shard has answered")
def test_overwrites_continue_after_restarts_while_another_shard_is_down(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    storage_names = cluster.get_node_names("storage")
    reconfigure_nodes(cluster, *storage_names, accept_data_loss="no")  # The default of a node.
    client = Client(cluster.create_attached_volume("vm", VOLUME_SIZE))
    client.write(0, generate_data(VOLUME_SIZE, "vm"))
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
        cluster.wait_until_healthy()
    cluster.kill_nodes(*storage_names)
    cluster.start_nodes(*storage_names)

    data = generate_data(WRITE_SIZE, "overwrite")
    generator = random.Random(0)
    for written_mib in range(OVERWRITTEN_MIB):
        cookies = [client.begin_write(generator.randrange(0, VOLUME_SIZE, WRITE_SIZE), data)
                   for _ in range(MIB // WRITE_SIZE)]
        for cookie in cookies:
            outcome = get_outcome(client, cookie, STALL_SECONDS)
            check_promise(outcome != "timeout", f"overwrites wait after {written_mib} MiB")
            assert outcome == "ok"
