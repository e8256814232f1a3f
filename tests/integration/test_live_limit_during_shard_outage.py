"""Writes to unmapped blocks in a working shard while another metadata group is down."""

import random
import time

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import GIB, KIB, MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from soak.support import add_second_shard, run_shard_nodes

LIVE_SIZE = 640 * MIB  # About 30% of the capacity.
WRITE_SIZE = 64 * KIB
OVERWRITTEN_MIB = 2500  # Together with LIVE_SIZE, this exceeds the live limit.
TRICKLE_SECONDS = 75  # Exceeds the longest wait before ENOSPC.
LIMITED_CLUSTER = SMALL_CLUSTER | {"storage_nodes": 12, "disk_size": "256M"}


def check_writes_to_unmapped_blocks(client):
    data = generate_data(MIB, "vm")
    for offset in range(0, LIVE_SIZE, MIB):
        client.write(offset, data)
    generator = random.Random(0)

    def overwrite_blocks(request_count):
        cookies = [client.begin_write(generator.randrange(0, LIVE_SIZE, WRITE_SIZE),
                                      data[:WRITE_SIZE]) for _ in range(request_count)]
        for cookie in cookies:
            client.wait_for_reply(cookie)

    for written_mib in range(OVERWRITTEN_MIB):
        overwrite_blocks(MIB // WRITE_SIZE)
        cookie = client.begin_write(LIVE_SIZE + written_mib * BLOCK_SIZE, data[:BLOCK_SIZE])
        deadline = time.monotonic() + TRICKLE_SECONDS
        while (outcome := get_outcome(client, cookie, 0.2)) == "timeout":
            assert time.monotonic() < deadline, "a write to an unmapped block waits"
            overwrite_blocks(1)  # An idle shard would return its garbage.
        assert outcome != "ENOSPC", f"ENOSPC after {written_mib} MiB of overwrites"
        assert outcome == "ok"


def test_live_limit_ignores_garbage_while_another_shard_is_down(start_cluster):
    cluster = start_cluster(**LIMITED_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", GIB))
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
    check_writes_to_unmapped_blocks(client)


def test_garbage_stays_below_the_live_limit_without_the_cluster_group(start_cluster):
    cluster = start_cluster(**LIMITED_CLUSTER)
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
        cluster.run("volume", "create", "vm", "--size", GIB)
        cluster.run("volume", "move", "vm", "--shard", 2)
        client = Client(cluster.attach("vm"))
        client.write(0, generate_data(BLOCK_SIZE, "vm"))
        time.sleep(3)  # The views of all nodes then include the shard.
        cluster.kill_nodes("metadata-0", "metadata-1")
        check_writes_to_unmapped_blocks(client)
