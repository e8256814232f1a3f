"""A dirty bitmap that stays open while its volume moves between shards."""

import nbd

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER


def test_open_dirty_bitmap_follows_its_volume(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2})
    client = Client(cluster.create_attached_volume("vm", 4 * MIB))
    client.write(0, b"a" * MIB)
    cluster.run("snapshot", "create", "vm@base")
    client.write(0, b"b" * BLOCK_SIZE)
    cluster.run("snapshot", "create", "vm@target")
    first_shard = cluster.run_json("volume", "info", "vm")["shard"]
    cluster.run("volume", "move", "vm", "--shard", 3 - first_shard)
    handle, entries = nbd.NBD(), []
    handle.add_meta_context("qemu:dirty-bitmap:base")
    handle.connect_uri(cluster.attach("vm@target"))

    cluster.run("volume", "move", "vm", "--shard", first_shard)

    handle.block_status(4 * MIB, 0, lambda _name, _offset, part, _error: entries.extend(part))
    assert entries == [BLOCK_SIZE, 1, 4 * MIB - BLOCK_SIZE, 0]
