"""Single-block overwrites of many volumes, which are destaged as separate chunks."""

import time

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS

VOLUME_COUNT = 100
FILL_PERCENT = 92  # Of the initial `writable_bytes`.
ROUND_COUNT = 16  # Each round overwrites 400 KiB.


def test_small_overwrites_fit_in_the_free_space(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    data_mib = cluster.get_status()["writable_bytes"] * FILL_PERCENT // 100 // MIB
    clients = [Client(cluster.create_attached_volume(f"vm-{index}", 8 * MIB,
                                                     "--gateway", f"gateway-{index % 2}"))
               for index in range(VOLUME_COUNT)]
    for index in range(data_mib):
        clients[index % VOLUME_COUNT].write(index // VOLUME_COUNT * MIB, b"a" * MIB)

    for round_index in range(ROUND_COUNT):
        time.sleep(1)
        cookies = [client.begin_write(round_index * BLOCK_SIZE, b"b" * BLOCK_SIZE)
                   for client in clients]
        outcomes = {get_outcome(client, cookie, TIMEOUT_SECONDS)
                    for client, cookie in zip(clients, cookies)}
        assert outcomes == {"ok"}, f"round {round_index} has the outcomes {outcomes}"
