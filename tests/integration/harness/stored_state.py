"""Generates stored_state/, the disks of a small cluster that later releases must keep reading.

Run it from tests/integration, with the targets caldera and shard_driver built:
    /usr/bin/python3 -m harness.stored_state
"""

import hashlib
import json
import random
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.client import BLOCK_SIZE, Client
from harness.cluster import BINARY, KIB, MIB, REPOSITORY_DIRECTORY, Cluster, run_caldera

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/integration/stored_state"
ARCHIVE_PATH = FIXTURE_DIRECTORY / "cluster.tar.xz"
MANIFEST_PATH = FIXTURE_DIRECTORY / "manifest.json"
MAX_ARCHIVE_BYTES = 1_000_000

CLUSTER_OPTIONS = {"storage_nodes": 12, "metadata_nodes": 3, "shards": 2, "gateways": 1,
                   "workers": 1, "gateway_threads": 1, "disk_size": "64M", "write_buffer": "4M"}
VOLUME_SIZE = 8 * MIB
# More than the log between two checkpoints of a metadata node.
LOG_FILL_SIZE = "65M"


def compute_digest(contents: bytes) -> str:
    return hashlib.sha256(contents).hexdigest()


class HistoryWriter:
    """Modifies a cluster, and keeps the expected contents of each volume and snapshot."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.contents: dict[str, bytearray] = {}
        self.random = random.Random(1)

    def create_volume(self, name: str) -> None:
        self.cluster.run("volume", "create", name, "--size", VOLUME_SIZE)
        self.contents[name] = bytearray(VOLUME_SIZE)

    def create_snapshot(self, name: str) -> None:
        self.cluster.run("snapshot", "create", name)
        self.contents[name] = self.contents[name.partition("@")[0]].copy()

    def delete_snapshot(self, name: str) -> None:
        self.cluster.run("snapshot", "delete", name, "--yes")
        del self.contents[name]

    def create_clone(self, snapshot: str, name: str) -> None:
        self.cluster.run("volume", "clone", snapshot, name)
        self.contents[name] = self.contents[snapshot].copy()

    def roll_back_volume(self, snapshot: str) -> None:
        name = snapshot.partition("@")[0]
        self.cluster.run("volume", "detach", name)
        self.cluster.run("snapshot", "rollback", snapshot, "--yes")
        self.contents[name] = self.contents[snapshot].copy()

    def modify_volume(self, name: str, request_count: int) -> None:
        """Sends journaled writes, direct writes and discards. Each block repeats one byte, so that
        the archive is small."""
        client = Client(self.cluster.attach(name))
        for index in range(request_count):
            length = 256 * KIB if index % 100 == 0 else self.random.choice([1, 1, 4]) * BLOCK_SIZE
            offset = self.random.randrange(0, VOLUME_SIZE - length + 1, BLOCK_SIZE)
            if index % 10 == 9:
                data = bytes(length)
                client.discard(offset, length)
            else:
                data = b"".join(self.random.randbytes(1) * BLOCK_SIZE
                                for _ in range(length // BLOCK_SIZE))
                client.write(offset, data)
            self.contents[name][offset:offset + length] = data


def write_history(writer: HistoryWriter) -> None:
    """Leaves each kind of state both in the metadata checkpoint and in the log after it."""
    for generation in ("old", "new"):
        volume, clone = f"{generation}-volume", f"{generation}-clone"
        writer.create_volume(volume)
        for snapshot in ("first", "second", "third"):
            writer.modify_volume(volume, 150)
            writer.create_snapshot(f"{volume}@{snapshot}")
            writer.cluster.run("volume", "detach", volume)  # The tail becomes a run.
        writer.create_clone(f"{volume}@second", clone)
        writer.delete_snapshot(f"{volume}@second")
        writer.roll_back_volume(f"{volume}@first")
        writer.modify_volume(volume, 20)
        writer.modify_volume(clone, 20)
        writer.create_snapshot(f"{clone}@first")
        writer.create_clone(f"{clone}@first", f"{clone}-of-clone")
        if generation == "old":
            writer.cluster.run("node", "drain", "storage-11", "--wait")  # Replaces fragments.
            subprocess.run([BINARY.with_name("shard_driver"), "--config",
                            writer.cluster.directory / "client.toml", "fill-log", "--size",
                            LOG_FILL_SIZE], check=True)


def write_archive(cluster: Cluster) -> None:
    """Omits the credentials, and stores zeros as holes."""
    for name in ("credentials", "logs", "run"):
        shutil.rmtree(cluster.directory / name)
    for disk_path in cluster.directory.glob("*/disk"):
        subprocess.run(["fallocate", "--dig-holes", disk_path], check=True)
    subprocess.run(["tar", "--create", "--sparse", "--sort=name", "--owner=0", "--group=0",
                    "--use-compress-program=xz -9", "--file", ARCHIVE_PATH,
                    "--directory", cluster.directory, "."], check=True)
    size_bytes = ARCHIVE_PATH.stat().st_size
    assert size_bytes <= MAX_ARCHIVE_BYTES, f"{size_bytes} bytes exceed {MAX_ARCHIVE_BYTES}"


def extract_archive(directory: Path) -> None:
    """Restores the stopped cluster in `directory`, with new credentials."""
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", ARCHIVE_PATH,
                    "--directory", directory], check=True)
    names = [path.stem for path in directory.glob("config/*.toml")]
    run_caldera("credentials", "create", "client", *names, "--dir", directory / "credentials")


def generate_fixture() -> None:
    FIXTURE_DIRECTORY.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=REPOSITORY_DIRECTORY / "build") as directory:
        cluster = Cluster(Path(directory))
        writer = HistoryWriter(cluster)
        try:
            cluster.start_all(**CLUSTER_OPTIONS)
            write_history(writer)
            # A graceful stop would destage the tails.
            cluster.kill_nodes(*reversed(cluster.get_node_names()))
        finally:
            cluster.stop_all()
        write_archive(cluster)
    digests = {name: compute_digest(contents) for name, contents in writer.contents.items()}
    MANIFEST_PATH.write_text(json.dumps(digests, indent=2, sort_keys=True) + "\n")


if __name__ == "__main__":
    generate_fixture()
