"""Writes to unmapped blocks in a working shard while another shard is down."""

import random
import time

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import GIB, KIB, MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, get_outcome
from soak.support import add_second_shard, run_shard_nodes

LIVE_SIZE = 640 * MIB  # About 30% of the capacity.
WRITE_SIZE = 64 * KIB
OVERWRITTEN_MIB = 2500  # Together with LIVE_SIZE, this exceeds the live limit.
TRICKLE_SECONDS = 75  # Exceeds the longest wait before ENOSPC.


@expect_failure("without a sum of the live bytes, the live limit also counts garbage")
def test_live_limit_ignores_garbage_while_another_shard_is_down(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12, "disk_size": "256M"})
    client = Client(cluster.create_attached_volume("vm", GIB))
    with run_shard_nodes(cluster):
        add_second_shard(cluster)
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
            check_promise(time.monotonic() < deadline, "a write to an unmapped block waits")
            overwrite_blocks(1)  # An idle shard would return its garbage.
        check_promise(outcome != "ENOSPC", f"ENOSPC after {written_mib} MiB of overwrites")
        assert outcome == "ok"
