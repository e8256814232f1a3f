"""Writes on unequal racks while the cluster group has no quorum."""

import time

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS
from soak.support import add_second_shard, run_shard_nodes
from test_space_at_scale import restart_with_settings

RACK_SIZES = [5, 5, 5, 2]


def test_writes_exceed_the_rack_limit_of_an_outdated_view(start_cluster):
    racks = [rack for rack, size in enumerate(RACK_SIZES) for _ in range(size)]
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": len(racks)})
    restart_with_settings(cluster, {f"storage-{index}": {"rack": f"site-{rack}"}
                                    for index, rack in enumerate(racks)})
    capacity = cluster.get_status()["writable_bytes"]
    initial_size = capacity * 35 // 100 // MIB * MIB
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
        cluster.run("volume", "create", "vm", "--size", 2 * capacity // MIB * MIB)
        cluster.run("volume", "move", "vm", "--shard", 2)
        client = Client(cluster.attach("vm"))
        client.write(0, generate_data(initial_size, "vm"))
        time.sleep(3)  # The gateway's view gets the used space.
        cluster.kill_nodes("metadata-0", "metadata-1")

        for offset in range(initial_size, capacity * 115 // 100, MIB):
            assert try_write(client, TIMEOUT_SECONDS, offset, MIB) == "ok"
            time.sleep(0.05)
