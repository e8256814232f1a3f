"""Single-block overwrites of many volumes, each of which then keeps one small chunk."""

import itertools
import time

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS

VOLUME_SIZE = 3 * MIB
FILL_PERCENT = 96  # Of the initial `writable_bytes`.
ROUND_COUNT = 5  # Each round overwrites one block of each MiB, so under 2% of a chunk is dead.


@expect_failure("the live limit omits the padding of the small chunk that each range keeps")
def test_small_overwrites_fit_below_the_live_limit(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    volume_count = cluster.get_status()["writable_bytes"] * FILL_PERCENT // 100 // VOLUME_SIZE
    clients = [Client(cluster.create_attached_volume(f"vm-{index}", VOLUME_SIZE,
                                                     "--gateway", f"gateway-{index % 2}"))
               for index in range(volume_count)]
    extents = list(itertools.product(clients, range(0, VOLUME_SIZE, MIB)))
    for client, offset in extents:
        client.write(offset, b"a" * MIB)

    for round_index in range(ROUND_COUNT):
        time.sleep(1)
        cookies = [client.begin_write(offset + round_index * BLOCK_SIZE, b"b" * BLOCK_SIZE)
                   for client, offset in extents]
        outcomes = {get_outcome(client, cookie, TIMEOUT_SECONDS)
                    for (client, _), cookie in zip(extents, cookies)}
        check_promise(outcomes == {"ok"}, f"round {round_index} has the outcomes {outcomes}")
