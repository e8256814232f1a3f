"""Overwrites in a working shard while the cluster group has no quorum."""

import random
import time

from harness.client import Client, generate_data
from harness.cluster import KIB, MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS
from soak.support import add_second_shard, run_shard_nodes

VOLUME_SIZE = 96 * MIB  # About 40% of the capacity.
WRITE_SIZE = 16 * KIB
OVERWRITTEN_MIB = 400


def test_overwrites_continue_without_the_cluster_group(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    data = generate_data(WRITE_SIZE, "overwrite")
    generator = random.Random(0)
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
        cluster.run("volume", "create", "vm", "--size", VOLUME_SIZE)
        cluster.run("volume", "move", "vm", "--shard", 2)
        client = Client(cluster.attach("vm"))
        client.write(0, generate_data(VOLUME_SIZE, "vm"))
        time.sleep(3)  # The view then shows the written data.
        cluster.kill_nodes("metadata-0", "metadata-1")

        for written_mib in range(OVERWRITTEN_MIB):
            cookies = [client.begin_write(generator.randrange(0, VOLUME_SIZE, WRITE_SIZE), data)
                       for _ in range(MIB // WRITE_SIZE)]
            outcomes = {get_outcome(client, cookie, TIMEOUT_SECONDS) for cookie in cookies}
            assert "ENOSPC" not in outcomes, f"ENOSPC after {written_mib} MiB of overwrites"
            assert outcomes == {"ok"}
