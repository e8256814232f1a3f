"""Checks trees of sparse volumes, snapshots and clones against an exact model, under faults.

Arguments: SEED SECONDS [damage|overlap|rolling|rollback|full|uncached]...
"""

import collections
import contextlib
import itertools
import os
import random
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import nbd

from harness.client import BLOCK_SIZE, Client
from harness.cluster import GIB, MIB, TIB, Cluster
from harness.waiting import wait_until
from soak.support import log_message

MODES = sys.argv[3:]
SIZES = [8 * MIB, 64 * GIB + 2 * MIB, 8 * TIB + 2 * MIB, 16 * TIB + 2 * MIB]
WINDOWS = [(0, 2048)] + [(size // BLOCK_SIZE - 1024, size // BLOCK_SIZE) for size in SIZES[1:]]
counts = collections.Counter()
identifiers = itertools.count(1)


def encode_block(block, value):
    return struct.pack("<QQ", block if value else 0, value) * (BLOCK_SIZE // 16)


class Image:
    """A volume or a snapshot, whose connection stays open so that its view becomes stale."""

    def __init__(self, cluster, name, size_index, values):
        self.cluster, self.name, self.size_index = cluster, name, size_index
        self.values, self.uri, self.client, self.snapshots = dict(values), None, None, []

    def run_requests(self, function):
        self.uri = self.uri or self.cluster.attach(self.name, "--gateway", "gateway-0")
        while True:
            try:
                self.client = self.client or Client(self.uri)
                return function(self.client)
            except nbd.Error as error:
                if self.client and error.errno in ("EIO", "EPERM", "ENOSPC"):
                    raise
                self.client = None
                time.sleep(0.2)

    def detach_image(self):
        if self.uri:
            self.client = self.uri = None
            self.cluster.run(*(["snapshot", "detach"] if "@" in self.name
                               else ["volume", "detach", "--force"]), self.name)

    def modify_blocks(self):
        for _ in range(random.choice([1, 10, 100, 300])):
            start, end = random.choice(WINDOWS[:self.size_index + 1])
            length = random.randint(1, random.choices([1, 30, 256], [80, 17, 3])[0])
            value = next(identifiers) if random.random() < 0.8 else 0
            if not value and random.random() < 0.01:
                length = end - start
            first = random.randint(start, end - length)
            blocks = range(first, first + length)
            data = b"".join(encode_block(block, value) for block in blocks)
            try:
                self.run_requests(lambda client: client.write(first * BLOCK_SIZE, data) if value
                                  else client.discard(first * BLOCK_SIZE, len(data)))
            except nbd.Error as error:
                if error.errno != "ENOSPC" or "full" not in MODES or not value:
                    raise
                counts["ENOSPC"] += 1
                return
            self.values.update(dict.fromkeys(blocks, value))
            counts["write"] += 1

    def verify_blocks(self):
        for start, end in WINDOWS[:self.size_index + 1]:
            if random.random() < 0.6:
                start = random.randint(start, end - 32)
                end = start + 32
            data = self.run_requests(
                lambda client: client.read(start * BLOCK_SIZE, (end - start) * BLOCK_SIZE))
            for block in range(start, end):
                offset, value = (block - start) * BLOCK_SIZE, self.values.get(block, 0)
                assert data.startswith(encode_block(block, value), offset), (
                    f"{self.name} block={block}: {struct.unpack_from('<QQ', data, offset)}, "
                    f"expected {value}")
            counts["read"] += 1


def change_tree(cluster, volumes):
    volume = random.choice(volumes)
    snapshot = random.choice(volume.snapshots or [None])
    action = random.choice(["write"] * 5 + ["verify"] * 4 + ["snapshot"] * 4 + ["rollback"] * 3
                           + ["delete_snapshot", "clone", "flatten", "resize", "idle"])
    counts[action + "_action"] += 1
    if action == "write":
        volume.modify_blocks()
    elif action == "verify":
        random.choice([volume, *volume.snapshots]).verify_blocks()
    elif action == "snapshot" and len(volume.snapshots) < 4:
        name = f"{volume.name}@s{next(identifiers)}"
        cluster.run("snapshot", "create", name)
        volume.snapshots.append(Image(cluster, name, volume.size_index, volume.values))
        if random.random() < 0.5:
            volume.snapshots[-1].verify_blocks()
    elif action in ("snapshot", "delete_snapshot") and snapshot:
        snapshot = random.choice(volume.snapshots + 4 * volume.snapshots[1:])
        snapshot.verify_blocks()
        snapshot.detach_image()
        cluster.run("snapshot", "delete", snapshot.name, "--yes")
        volume.snapshots.remove(snapshot)
    elif action == "rollback" and snapshot:
        volume.verify_blocks()
        volume.detach_image()
        cluster.run("snapshot", "rollback", snapshot.name, "--yes")
        volume.values, volume.size_index = dict(snapshot.values), snapshot.size_index
    elif action == "clone" and snapshot and random.random() < 0.5:
        name = f"v{next(identifiers)}"
        cluster.run("volume", "clone", snapshot.name, name,
                    "--for-gateway", f"gateway-{random.randrange(2)}")
        volumes.append(Image(cluster, name, snapshot.size_index, snapshot.values))
        if len(volumes) > 2:
            delete_volume(cluster, volumes.pop(random.randrange(2)))
    elif action == "flatten" and random.random() < 0.3:
        cluster.run("volume", "flatten", volume.name)
    elif action == "resize" and volume.size_index < 3 and random.random() < 0.3:
        volume.size_index += 1
        cluster.run("volume", "resize", volume.name, "--size", SIZES[volume.size_index])
        volume.client = None
    elif action == "idle":
        time.sleep(random.choice([0.1, 0.5, 3, 7]))


def delete_volume(cluster, volume):
    for image in [volume, *volume.snapshots]:
        image.verify_blocks()
        image.detach_image()
    cluster.run("volume", "delete", volume.name, "--yes")


def run_tree(cluster, deadline):
    volumes = [Image(cluster, f"v{next(identifiers)}", 0, {})]
    cluster.run("volume", "create", volumes[0].name, "--size", SIZES[0])
    for _ in range(600):
        if time.monotonic() < deadline:
            change_tree(cluster, volumes)
    for volume in volumes:
        delete_volume(cluster, volume)


def fill_cluster(cluster, deadline):
    """Fills the cluster, discards half of the data, and requires that writes resume."""
    name = f"filler{next(identifiers)}"
    cluster.run("volume", "create", name, "--size", GIB)
    image, length = Image(cluster, name, 0, {}), random.choice([MIB // 8, MIB])
    offset = 0
    try:
        while time.monotonic() < deadline:
            image.run_requests(lambda client: client.write(offset, b"f" * length))
            offset += length
    except nbd.Error as error:
        assert error.errno == "ENOSPC", error
    log_message("filled", offset // MIB)
    time.sleep(10)
    for start in range(0, offset, 8 * BLOCK_SIZE):
        image.run_requests(lambda client: client.discard(start, 4 * BLOCK_SIZE))
    log_message("discarded")
    wait_until(lambda: cluster.get_status()["writable_bytes"] >= offset // 8, "space returns", 90)
    image.detach_image()
    cluster.run("volume", "delete", name, "--yes")


def inject_fault(cluster, _deadline):
    time.sleep(random.uniform(1, 12))
    names = cluster.get_node_names("storage")
    if "damage" in MODES:
        lost, stopped = [], random.sample(names[3:], 3)
        for name in names[:3]:
            with (cluster.directory / name / "disk").open("r+b") as disk:
                for _ in range(300):
                    disk.seek(random.randrange(MIB, 23 * MIB, 512))
                    disk.write(random.randbytes(512))
    elif "overlap" in MODES:
        lost = random.sample(names[:3], random.randint(1, 3))
        stopped = random.sample(names[3:], 3)
    else:
        wait_until(lambda: cluster.get_status()["tolerated_data_failure_count"] == 3,
                   "the repair ends", 90)
        lost, stopped = random.sample(names, 3), []
    log_message("fault", lost, stopped)
    paths = [cluster.directory / name / "disk" for name in lost]
    if "rollback" in MODES:
        cluster.pause_nodes(*lost)
        for path in paths:
            subprocess.run(["cp", path, path.with_name("copy")], check=True)
        cluster.resume_nodes(*lost)
        time.sleep(random.uniform(0, 5))
    restarted = lost + random.sample(["gateway-0", "worker-0", "worker-1"], 2)
    cluster.kill_nodes(*restarted, *stopped)
    for path in paths:
        if "rollback" in MODES:
            subprocess.run(["cp", path.with_name("copy"), path], check=True)
            path.with_name("copy").unlink()
        else:
            path.unlink()
    cluster.start_nodes(*restarted)
    time.sleep(random.uniform(5, 16) if stopped else 0)
    cluster.start_nodes(*stopped)
    cluster.run("node", "wait", *lost, *stopped)


def repeat_until(function, cluster, deadline):
    try:
        while time.monotonic() < deadline:
            function(cluster, deadline)
    except Exception:
        counts["violation"] += 1
        log_message("VIOLATION", traceback.format_exc(), cluster.get_status()["problems"])


def main():
    random.seed(sys.argv[1])
    cluster = Cluster(Path(tempfile.mkdtemp(prefix=f"tree{sys.argv[1]}-",
                                            dir=os.environ.get("CALDERA_TEST_DIRECTORY"))))
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [path.unlink() for path in cluster.directory.glob("*/disk")])
        stack.callback(cluster.stop_all)
        cluster.start_all(storage_nodes=14, metadata_nodes=3, gateways=2, gateway_threads=2,
                          disk_size="24M" if "full" in MODES else "112M", write_buffer="4M")
        for name in cluster.get_node_names("storage"):
            cluster.set_config_value(name, "accept_data_loss", random.choice(["yes", "no"]))
        if "uncached" in MODES:
            cluster.set_config_value("gateway-0", "read_cache_size", 0)
            cluster.set_config_value("gateway-0", "map_cache_size", "1M")
            cluster.restart_gateways()
        deadline = time.monotonic() + int(sys.argv[2])
        has_faults = bool({"damage", "overlap", "rolling", "rollback"} & set(MODES))
        threads = [threading.Thread(target=repeat_until, args=(function, cluster, deadline))
                   for function in [run_tree] * 6 + [inject_fault] * has_faults
                   + [fill_cluster] * ("full" in MODES)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        log_message("RESULT", dict(counts), cluster.get_crash_reports())
        cluster.wait_until_healthy()
        cluster.wait_until_consistent()
        time.sleep(5)
        log_message("RESULT", cluster.run("status").stdout)
    return int(counts["violation"] > 0)


if __name__ == "__main__":
    sys.exit(main())
