"""Generates stored_state/RELEASE, the disks of a cluster that later releases must keep reading.

Run it from tests/integration. CALDERA_BINARY is that release's executable, beside its shard_driver:
    /usr/bin/python3 -m harness.stored_state
"""

import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import BINARY, MIB, REPOSITORY_DIRECTORY, Cluster, reserve_subnet, run_caldera
from harness.metadata_node import run_extra_metadata_node
from harness.s3_server import Bucket, run_s3_server
from harness.sparse_contents import CONTENTS_SIZE, VOLUME_SIZE, compute_digest, modify_regions
from harness.waiting import wait_until

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/integration/stored_state"
MAX_ARCHIVE_BYTES = 3_000_000

CLUSTER_OPTIONS = {"storage_nodes": 13, "metadata_nodes": 3, "shards": 2, "gateways": 1,
                   "workers": 1, "gateway_threads": 1, "disk_size": "64M", "write_buffer": "4M"}
REPLACEMENT_NODE = "replacement"  # Has taken over the replicas of metadata-0.
# More than the log between two checkpoints of a metadata node.
LOG_FILL_SIZE = "65M"
BUCKET_NAME = "stored-state"  # Its objects are stored in the directory of that name.
REPOSITORY = f"s3://{BUCKET_NAME}/site"


class HistoryWriter:
    """Modifies a cluster, and keeps the expected contents of each volume and snapshot."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.contents: dict[str, bytearray] = {}
        self.trash_contents: dict[str, bytearray] = {}
        self.backup_contents: dict[str, bytearray] = {}
        self.repository_contents: dict[str, bytearray] = {}
        self.client_uris: dict[str, dict[str, str]] = {}  # By volume, and by the client's state.
        self.token_secrets: dict[str, str] = {}
        self.random = random.Random(1)

    def create_volume(self, name: str) -> None:
        self.cluster.run("volume", "create", name, "--size", VOLUME_SIZE)
        self.contents[name] = bytearray(CONTENTS_SIZE)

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

    def move_to_trash(self, name: str) -> None:
        self.cluster.run("volume", "detach", name)
        self.cluster.run("trash", "move", name, "--keep", "3650d")
        self.trash_contents[name] = self.contents.pop(name)

    def create_backup(self, snapshot: str, file_name: str, *options: object) -> None:
        self.cluster.run("backup", "create", snapshot, self.cluster.directory / file_name, *options)
        self.backup_contents[file_name] = self.contents[snapshot]

    def modify_volume(self, name: str, request_count: int) -> None:
        modify_regions(Client(self.cluster.attach(name)), self.contents[name], self.random,
                       request_count)

    def overwrite_until_compacted(self, name: str) -> None:
        """Returns when a worker has merged runs and sent 1 MiB of relocated blocks."""
        def count_sent_bytes() -> int:
            return self.cluster.get_counter("network_bytes_sent", "worker")

        def overwrite_volume() -> bool:
            self.modify_volume(name, 200)
            self.cluster.run("volume", "detach", name)  # The tail becomes a run.
            return count_sent_bytes() > initial_count + MIB

        initial_count = count_sent_bytes()
        wait_until(overwrite_volume, "blocks are relocated")


def replace_disk(cluster: Cluster, name: str) -> None:
    cluster.kill_nodes(name)
    (cluster.directory / name / "disk").unlink()
    cluster.start_nodes(name)
    cluster.wait_until_healthy()


def write_generation(writer: HistoryWriter, prefix: str) -> None:
    cluster = writer.cluster
    volume, clone, flattened = f"{prefix}-volume", f"{prefix}-clone", f"{prefix}-flattened"
    writer.create_volume(volume)
    writer.overwrite_until_compacted(volume)
    for snapshot in ("first", "second", "third"):
        writer.modify_volume(volume, 80)
        writer.create_snapshot(f"{volume}@{snapshot}")
        cluster.run("volume", "detach", volume)
    writer.create_clone(f"{volume}@second", clone)
    writer.delete_snapshot(f"{volume}@second")
    writer.roll_back_volume(f"{volume}@first")
    writer.modify_volume(volume, 20)
    writer.modify_volume(clone, 20)
    writer.create_snapshot(f"{clone}@first")
    writer.create_clone(f"{clone}@first", f"{clone}-of-clone")
    writer.create_clone(f"{clone}@first", flattened)
    writer.modify_volume(flattened, 20)
    writer.create_snapshot(f"{flattened}@first")
    cluster.run("volume", "flatten", flattened, "--wait")
    cluster.run("volume", "limit", clone, "--iops", 90_000, "--bandwidth", "900M")
    cluster.run("schedule", "set", prefix, "--keep", 3, "--every", "1w", "--prefix", "unused-")
    write_version_2_state(writer, prefix)
    write_version_3_state(writer, prefix)
    write_version_4_state(writer, prefix)


def write_version_2_state(writer: HistoryWriter, prefix: str) -> None:
    cluster = writer.cluster
    volume, clone, trashed = f"{prefix}-volume", f"{prefix}-clone", f"{prefix}-trashed"
    cluster.run("volume-group", "set", prefix, volume, clone)
    cluster.run("volume", "protect", volume)
    api = ApiClient(cluster, node_name="metadata-2")
    response = api.send_request("POST", f"/v1/volumes/{volume}/snapshots", '{"name": "keyed"}',
                                {"Authorization": f"Bearer {api.token}", "Idempotency-Key": prefix})
    assert response.status in (200, 204), response.text
    for snapshot in cluster.run_json("snapshot", "list"):
        if snapshot["name"] == "keyed" and snapshot["volume"].startswith(prefix):
            source = snapshot["volume"]
            writer.contents[f"{source}@keyed"] = writer.contents[source].copy()
    writer.create_clone(f"{volume}@third", trashed)
    writer.modify_volume(trashed, 20)
    writer.move_to_trash(trashed)
    run_caldera("credentials", "create", prefix, "--role", "admin",
                "--dir", cluster.directory / "credentials")
    cluster.run("credentials", "revoke", cluster.directory / f"credentials/{prefix}.pem", "--yes")


def write_version_3_state(writer: HistoryWriter, prefix: str) -> None:
    """Leaves a shared attachment with the write records of a relay."""
    name = f"{prefix}-shared"
    writer.create_volume(name)
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | {"CALDERA_RELAY_DIRECTORY": directory}
        settings = subprocess.check_output(
            [BINARY, "relay", "add", "--format=qemu"], env=environment, text=True,
            input=writer.cluster.attach(name, "--shared"))
        path = Path(settings.partition("server.path=")[2].partition(",")[0])
        modify_regions(Client(f"nbd+unix:///?socket={path}"), writer.contents[name], writer.random,
                       20)
        run_caldera("relay", "remove", path.resolve().stem, "--force", env=environment)


def write_version_4_state(writer: HistoryWriter, prefix: str) -> None:
    """Leaves a token, and a volume with labels and clients that has moved to the other shard."""
    cluster, name = writer.cluster, f"{prefix}-moved"
    writer.token_secrets[prefix] = cluster.run(
        "token", "create", prefix, "--prefix", name, "--lifetime", "3650d").stdout.strip()
    writer.create_volume(name)
    cluster.run("volume", "label", name, f"generation={prefix}")
    writer.modify_volume(name, 20)
    writer.create_snapshot(f"{name}@first")
    cluster.run("volume", "detach", name, "--force")
    uris = {state: cluster.attach(name) for state in ("fenced", "owner", "revoked")}
    uris["read_only"] = cluster.attach(name, "--read-only")
    previous_owner = Client(uris["fenced"])
    modify_regions(previous_owner, writer.contents[name], writer.random, 10)
    cluster.run("volume", "handover", name, "--client", 1)
    cluster.run("volume", "detach", name, "--client", 2)
    shard = cluster.run_json("volume", "info", name)["shard"]
    cluster.run("volume", "move", name, "--shard", 1 if shard == 2 else 2)
    modify_regions(Client(uris["owner"]), writer.contents[name], writer.random, 10)
    writer.client_uris[name] = uris


def write_repository(writer: HistoryWriter, bucket: Bucket) -> None:
    """Leaves the backups of a schedule and of commands, and copies the bucket's objects."""
    cluster = writer.cluster
    cluster.kill_nodes("worker-0")
    config_path = cluster.directory / "config/worker-0.toml"
    config = config_path.read_text()
    cluster.set_config_value("worker-0", "s3_config", str(bucket.config_path))
    cluster.start_nodes("worker-0")
    config_path.write_text(config)
    cluster.run("schedule", "set", "offsite", "--keep", 2, "--every", "1s", "--prefix",
                "new-clone-of-clone", "--repository", REPOSITORY, "--keep-backups", 2)
    wait_until(lambda: any(state["last_snapshot"] for state in
                           cluster.run_json("backup", "status")), "the first backup")
    cluster.run("schedule", "set", "offsite", "--every", "52w")
    wait_until(lambda: not any(state["pending_count"] or state["running"] for state in
                               cluster.run_json("backup", "status")), "the last backup")
    cluster.run("schedule", "set", "offsite", "--prefix", "unused-")
    for snapshot in cluster.run_json("snapshot", "list", "new-clone-of-clone"):
        writer.contents[f"new-clone-of-clone@{snapshot['name']}"] = (
            writer.contents["new-clone-of-clone"].copy())
    options = ["--s3-config", bucket.config_path]
    for snapshot in ("new-volume@first", "new-volume@third", "old-moved@first"):
        cluster.run("backup", "create", snapshot, REPOSITORY, *options)
    for backup in cluster.run_json("backup", "list", REPOSITORY, *options):
        name = backup["snapshot"]
        writer.repository_contents[name] = (
            writer.contents.get(name) or writer.contents[name.partition("@")[0]])
    for key in bucket.list_objects():
        path = cluster.directory / BUCKET_NAME / key
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(bucket.read_object(key))


def take_scheduled_snapshot(writer: HistoryWriter, volume: str) -> None:
    """Leaves a schedule that owns snapshots of `volume`, and that no longer selects it."""
    cluster = writer.cluster
    cluster.run("schedule", "set", "frequent", "--keep", 2, "--every", "1s", "--prefix", volume)
    wait_until(lambda: cluster.run_json("snapshot", "list", volume), "the schedule runs")
    cluster.run("schedule", "set", "frequent", "--keep", 2, "--every", "1w", "--prefix", "unused-")
    wait_until(lambda: not any(schedule["running"] for schedule in
                               cluster.run_json("schedule", "list")), "the run ends")
    for snapshot in cluster.run_json("snapshot", "list", volume):
        writer.contents[f"{volume}@{snapshot['name']}"] = writer.contents[volume].copy()


def write_history(writer: HistoryWriter, bucket: Bucket) -> None:
    """Leaves each kind of state both in the metadata checkpoint and in the log after it."""
    cluster = writer.cluster
    write_generation(writer, "old")
    take_scheduled_snapshot(writer, "old-clone-of-clone")
    cluster.run("node", "drain", "storage-12", "--wait")  # Replaces fragments.
    replace_disk(cluster, "storage-0")
    replace_disk(cluster, "metadata-1")
    subprocess.run([BINARY.with_name("shard_driver"), "--config", cluster.directory / "client.toml",
                    "fill-log", "--size", LOG_FILL_SIZE], check=True)
    cluster.run("metadata", "replace", "metadata-0", REPLACEMENT_NODE, "--wait")
    write_generation(writer, "new")
    writer.create_backup("new-volume@first", "full.backup")
    writer.create_backup("new-volume@third", "increment.backup",
                         "--base", cluster.directory / "full.backup")
    write_repository(writer, bucket)
    for name in ("old-clone", "new-flattened"):  # These writes are only in journal segments.
        writer.modify_volume(name, 20)


def load_settings(cluster: Cluster) -> dict[str, Any]:
    """Returns the fields of the listings that no release and no passage of time may change."""
    keys = {"volume": ("name", "size_bytes", "gateway", "shard", "chain_depth", "limits"),
            "snapshot": ("volume", "name", "created_at", "size_bytes", "gateway"),
            "schedule": ("name", "interval_seconds", "keep_count", "volume_prefix")}
    return {noun: [{key: item[key] for key in keys[noun]}
                   for item in cluster.run_json(noun, "list")] for noun in keys}


def load_version_2_settings(cluster: Cluster) -> dict[str, Any]:
    return {"groups": cluster.run_json("volume-group", "list"),
            "protected": [volume["name"] for volume in cluster.run_json("volume", "list")
                          if volume["protected"]]}


def load_version_4_settings(cluster: Cluster) -> dict[str, Any]:
    client_keys = ("client", "is_read_only", "is_owner", "is_fenced")
    volumes = {name: cluster.run_json("volume", "info", name)
               for name in ("old-moved", "new-moved")}
    return {"tokens": cluster.run_json("token", "list"),
            "repositories": {schedule["name"]: schedule["repository"]
                             for schedule in cluster.run_json("schedule", "list")},
            "volumes": {name: {"id": info["id"], "labels": info["labels"],
                               "clients": [{key: client[key] for key in client_keys}
                                           for client in info["clients"]]}
                        for name, info in volumes.items()}}


def compute_digests(contents: dict[str, bytearray]) -> dict[str, str]:
    return {name: compute_digest(data) for name, data in contents.items()}


def make_manifest(writer: HistoryWriter, bucket: Bucket) -> dict[str, Any]:
    attached_names = ("old-clone", "new-flattened", "new-volume@third")
    return {"uris": {name: writer.cluster.attach(name) for name in attached_names},
            "settings": load_settings(writer.cluster),
            "version_2_settings": load_version_2_settings(writer.cluster),
            "version_4_settings": load_version_4_settings(writer.cluster),
            "client_uris": writer.client_uris,
            "token_secrets": writer.token_secrets,
            "encryption_key": bucket.encryption_key,
            "repository_digests": compute_digests(writer.repository_contents),
            "digests": compute_digests(writer.contents),
            "trash_digests": compute_digests(writer.trash_contents),
            "backup_digests": compute_digests(writer.backup_contents)}


def write_archive(cluster: Cluster, archive_path: Path) -> None:
    """Omits the credentials, and stores zeros as holes."""
    for name in ("credentials", "logs", "run"):
        shutil.rmtree(cluster.directory / name)
    for disk_path in cluster.directory.glob("*/disk"):
        subprocess.run(["fallocate", "--dig-holes", disk_path], check=True)
    subprocess.run(["tar", "--create", "--sparse", "--sort=name", "--owner=0", "--group=0",
                    "--use-compress-program=xz --lzma2=preset=9e,dict=256MiB",
                    "--file", archive_path, "--directory", cluster.directory, "."], check=True)
    size_bytes = archive_path.stat().st_size
    assert size_bytes <= MAX_ARCHIVE_BYTES, f"{size_bytes} bytes exceed {MAX_ARCHIVE_BYTES}"


def reserve_fixture_subnet(archive_path: Path) -> socket.socket:
    """Keeps `dev up` from giving the fixture's addresses to a new cluster, until it is closed."""
    return reserve_subnet(subprocess.check_output(
        ["tar", "--extract", "--to-stdout", "--occurrence", "--file", archive_path, "--wildcards",
         "*config/storage-0.toml"], text=True))


def extract_fixture(release: str, directory: Path) -> dict[str, Any]:
    """Restores the stopped cluster in `directory` with new credentials. Returns its manifest."""
    subprocess.run(["tar", "--extract", "--no-same-owner", "--directory", directory,
                    "--file", FIXTURE_DIRECTORY / release / "cluster.tar.xz"], check=True)
    names = [path.stem for path in directory.glob("config/*.toml")]
    api_config = tomllib.loads((directory / "config/metadata-2.toml").read_text())
    run_caldera("credentials", "create", "client", *names, "--dir", directory / "credentials",
                "--hosts", api_config["source_host"])
    return json.loads((FIXTURE_DIRECTORY / release / "manifest.json").read_text())


def generate_fixture() -> None:
    output_directory = FIXTURE_DIRECTORY / run_caldera("--version").stdout.split()[-1]
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=REPOSITORY_DIRECTORY / "build") as directory:
        cluster = Cluster(Path(directory))
        writer = HistoryWriter(cluster)
        try:
            cluster.start_all(**CLUSTER_OPTIONS)
            with (run_extra_metadata_node(cluster, REPLACEMENT_NODE, 0) as replacement,
                  run_s3_server() as s3_server):
                bucket = s3_server.create_bucket(BUCKET_NAME)
                write_history(writer, bucket)
                manifest = make_manifest(writer, bucket)
                # A graceful stop would destage the tails.
                cluster.kill_nodes(*reversed(cluster.get_node_names()))
                replacement.kill()
        finally:
            cluster.stop_all()
        write_archive(cluster, output_directory / "cluster.tar.xz")
    (output_directory / "manifest.json").write_text(
        json.dumps(manifest, indent=2, sort_keys=True) + "\n")


if __name__ == "__main__":
    generate_fixture()
