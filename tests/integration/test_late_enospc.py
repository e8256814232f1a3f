"""The time until ENOSPC, if many volumes of one gateway thread write to a full cluster."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.client import Client
from harness.cluster import KIB, MIB
from harness.known_issue import check_promise
from harness.scenarios import SMALL_CLUSTER, try_write, write_until_full
from harness.waiting import TIMEOUT_SECONDS

VOLUME_COUNT = 200
REPLY_TIMEOUT_SECONDS = 20  # Twice the timeout in docs/space.md.


def test_large_writes_to_200_volumes_get_enospc_after_the_timeout(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14, "disk_size": "96M"})
    names = [f"vm-{index}" for index in range(VOLUME_COUNT)]
    cluster.run("volume", "create", *names, "--size", "1G")
    clients = [Client(uri) for uri in cluster.run("volume", "attach", *names).stdout.split()]
    fill_client = Client(cluster.create_attached_volume("fill", "4G"))
    offset = write_until_full(fill_client, TIMEOUT_SECONDS)
    while try_write(fill_client, TIMEOUT_SECONDS, offset, 64 * KIB) == "ok":
        offset += 64 * KIB
    time.sleep(2)  # For 1 s after an ENOSPC, writes fail at their first rejection.

    with ThreadPoolExecutor(VOLUME_COUNT) as executor:
        outcomes = Counter(executor.map(
            lambda client: try_write(client, REPLY_TIMEOUT_SECONDS, length=MIB), clients))

    check_promise("timeout" not in outcomes,
                  f"after {REPLY_TIMEOUT_SECONDS} s, the outcomes are {dict(outcomes)}")
