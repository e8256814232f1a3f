"""Blocks that undestaged large writes have replaced, on unequal racks."""

import random
import time

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS
from test_space_at_scale import restart_with_settings

RACK_SIZES = [12, 3, 3, 3, 3]
VOLUME_COUNT = 8
WRITES_PER_SECOND = 8
LOAD_SECONDS = 45


def check_large_write(client, offset):
    outcome = try_write(client, TIMEOUT_SECONDS, offset, MIB)
    check_promise(outcome == "ok", f"the write at offset {offset} has the outcome {outcome}")


def test_large_overwrites_keep_the_rack_limit(start_cluster):
    racks = [rack for rack, size in enumerate(RACK_SIZES) for _ in range(size)]
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": len(racks), "disk_size": "64M"})
    restart_with_settings(cluster, {f"storage-{index}": {"rack": f"site-{rack}"}
                                    for index, rack in enumerate(racks)})
    volume_size = cluster.get_status()["writable_bytes"] * 3 // 4 // VOLUME_COUNT // MIB * MIB
    clients = [Client(cluster.create_attached_volume(f"vm-{index}", volume_size))
               for index in range(VOLUME_COUNT)]
    offsets = range(0, volume_size, MIB)
    for client in clients:
        for offset in offsets:
            check_large_write(client, offset)
    time.sleep(7)  # Idle volumes are destaged.

    generator = random.Random(1)
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        for _ in range(WRITES_PER_SECOND):
            check_large_write(generator.choice(clients), generator.choice(offsets))
            time.sleep(1 / WRITES_PER_SECOND)
        exposed_count = cluster.get_status()["exposed_chunk_count"]
        check_promise(exposed_count == 0,
                      f"{exposed_count} chunks have over 3 fragments in a rack")
