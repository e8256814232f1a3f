"""The space that the fragments of small chunks take beyond their data, on unequal racks."""

from harness.client import Client
from harness.cluster import KIB, MIB
from harness.known_issue import check_promise_within
from harness.scenarios import SMALL_CLUSTER
from test_space_at_scale import restart_with_settings

RACK_SIZES = [5, 5, 5, 2]
WRITE_SIZE = 256 * KIB
FILL_PERCENT = 92  # Below the 95% of docs/space.md.


def test_small_chunks_keep_the_rack_limit(start_cluster):
    racks = [rack for rack, size in enumerate(RACK_SIZES) for _ in range(size)]
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": len(racks)})
    restart_with_settings(cluster, {f"storage-{index}": {"rack": f"site-{rack}"}
                                    for index, rack in enumerate(racks)})
    volume_size = cluster.get_status()["writable_bytes"] * FILL_PERCENT // 100 // MIB * MIB
    client = Client(cluster.create_attached_volume("vm", volume_size))

    for offset in range(0, volume_size, WRITE_SIZE):
        client.write(offset, b"w" * WRITE_SIZE)

    check_promise_within(10, lambda: cluster.get_status()["exposed_chunk_count"] == 0,
                         f"at {FILL_PERCENT}% full, chunks have over 3 fragments in a rack")
