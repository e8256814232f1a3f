"""Checks a flattening during which a leaf of the volume's own map becomes unreadable.

The faults are one bad sector, and three storage nodes that are down for a few seconds.
Exits with 1 if the volume returns stale data. Controls: --no-damage, and --stopped-count 2.
"""

import argparse
import re
import struct
import sys
import time
from typing import NamedTuple

from conftest import run_cluster
from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import drop_matching_packets
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from soak.support import log_message

VOLUME_SIZE = 32 * MIB
USED_NAMES = [f"storage-{index}" for index in range(11)]
SPARE_NAMES = [f"storage-{index}" for index in range(11, 14)]
# docs/formats/runs.md: format, level, row count, 7 encodings, and the base of the first blocks.
LEAF_PATTERN = re.compile(rb"\x01\x00..[\x06-\x0d].{6}(..)\x00{6}", re.DOTALL)


class Leaf(NamedTuple):
    first_block: int
    node_name: str
    disk_offset: int


def find_leaves(cluster):
    return {Leaf(struct.unpack("<H", match[1])[0], name, match.start()) for name in USED_NAMES
            for match in LEAF_PATTERN.finditer((cluster.directory / name / "disk").read_bytes())
            if match.start() % BLOCK_SIZE == 0}


def create_partly_flattened_volume(cluster):
    """The volume's map then has a parent, and a run with inherited blocks. Returns its URI."""
    client = Client(cluster.create_attached_volume("vm", VOLUME_SIZE))
    client.write(0, b"a" * VOLUME_SIZE)
    cluster.run("snapshot", "create", "vm@first")
    client.write(0, b"b" * MIB)
    cluster.run("snapshot", "create", "vm@second")
    cluster.run("volume", "detach", "vm", "--force")
    cluster.run("snapshot", "rollback", "vm@second", "--yes")
    uri = cluster.attach("vm")
    Client(uri).write(0, b"c" * (MIB // 2))
    cluster.run("snapshot", "create", "vm@third")
    cluster.run("snapshot", "delete", "vm@second", "--yes")
    wait_until(lambda: "flattening children" in "".join(cluster.read_logs().values()),
               "the partial flattening starts")
    time.sleep(8)  # It ends, and the idle tail is destaged.
    return uri


def write_scattered_blocks(cluster, uri):
    """Returns the leaves of the run into which a compaction has merged the writes."""
    client = Client(uri)
    for block in range(512, VOLUME_SIZE // BLOCK_SIZE, 2):
        client.write(block * BLOCK_SIZE, b"d" * BLOCK_SIZE)
    cluster.kill_nodes("worker-0")
    wait_until(lambda: cluster.get_status()["segment_count"] == 0, "the tail is destaged")
    previous_leaves = find_leaves(cluster)
    cluster.start_nodes("worker-0")
    wait_until(lambda: find_leaves(cluster) - previous_leaves, "a compaction runs", 60)
    time.sleep(2)
    return sorted(find_leaves(cluster) - previous_leaves)


def pause_worker_in_copy(cluster):
    """The worker's lookups pass, and its puts wait."""
    nodes = cluster.get_nodes()
    with drop_matching_packets(f"ip saddr {nodes['worker-0']['host']} meta length > 8000"):
        cluster.run("volume", "flatten", "vm")
        time.sleep(1.8)
        cluster.pause_nodes("worker-0")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--no-damage", action="store_true")
    parser.add_argument("--stopped-count", type=int, default=3)
    arguments = parser.parse_args()
    with run_cluster(**SMALL_CLUSTER | {"storage_nodes": 14, "disk_size": "220M",
                                        "write_buffer": "256M"}) as cluster:
        cluster.kill_nodes(*SPARE_NAMES)  # Every chunk is then on USED_NAMES.
        uri = create_partly_flattened_volume(cluster)
        leaves = write_scattered_blocks(cluster, uri)
        log_message(leaves)
        assert 3 <= len(leaves) <= 8, "the leaves must be in one row"
        expected = Client(uri).read_all()
        cluster.start_nodes(*SPARE_NAMES)
        cluster.wait_until_healthy()

        pause_worker_in_copy(cluster)
        stopped_names = sorted(set(USED_NAMES) - {leaf.node_name for leaf in leaves})
        stopped_names = stopped_names[:arguments.stopped_count]
        cluster.kill_nodes(*stopped_names)
        if not arguments.no_damage:
            with (cluster.directory / leaves[1].node_name / "disk").open("r+b") as disk:
                disk.seek(leaves[1].disk_offset)
                disk.write(b"\xff" * 512)
        wait_until(lambda: cluster.get_status()["usable_host_count"] == 14 - len(stopped_names),
                   "the nodes count as down")
        cluster.resume_nodes("worker-0")
        time.sleep(8)
        cluster.start_nodes(*stopped_names)
        cluster.run("volume", "flatten", "vm", "--wait")
        cluster.wait_until_healthy()
        cluster.wait_until_consistent()
        cluster.restart_gateways()

        actual = Client(uri).read_all()
        offsets = [offset for offset in range(0, VOLUME_SIZE, BLOCK_SIZE)
                   if actual[offset] != expected[offset]]
        log_message(f"health is ok, check --deep is clean, and {len(offsets)} blocks are stale")
        for offset in offsets[:1]:
            log_message(f"offset {offset} has {actual[offset:offset + 4]}, "
                        f"expected {expected[offset:offset + 4]}")
        return int(bool(offsets))


if __name__ == "__main__":
    sys.exit(main())
