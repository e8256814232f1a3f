"""Overwrites in a shard that was added just before the cluster group lost its quorum."""

import random
import time

from harness.client import Client, generate_data
from harness.cluster import KIB, MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from soak.support import add_second_shard, run_shard_nodes

VOLUME_SIZE = 150 * MIB  # About 65% of the writable space.
WRITE_SIZE = 16 * KIB
OVERWRITTEN_MIB = 400
WRITE_TIMEOUT_SECONDS = 15  # ENOSPC follows after about 45 s.


def test_overwrites_continue_in_a_new_shard_without_the_cluster_group(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    data = generate_data(WRITE_SIZE, "overwrite")
    generator = random.Random(0)
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
        cluster.run("volume", "create", "vm", "--size", VOLUME_SIZE)
        cluster.run("volume", "move", "vm", "--shard", 2)
        client = Client(cluster.attach("vm"))
        client.write(0, generate_data(VOLUME_SIZE, "vm"))
        time.sleep(3)  # Less than the 10 s between the regular view refreshes of a storage node.
        cluster.kill_nodes("metadata-0", "metadata-1")

        for written_mib in range(OVERWRITTEN_MIB):
            cookies = [client.begin_write(generator.randrange(0, VOLUME_SIZE, WRITE_SIZE), data)
                       for _ in range(MIB // WRITE_SIZE)]
            for cookie in cookies:
                outcome = get_outcome(client, cookie, WRITE_TIMEOUT_SECONDS)
                assert outcome in ("ok", "ENOSPC", "timeout")
                assert outcome == "ok", f"{outcome} after {written_mib} MiB of overwrites"
