"""The recorded uses of a snapshot: its export, differences, clones and image files."""

import json
import random
import time

from harness.cluster import Cluster
from harness.waiting import wait_until
from promises.commands import delete_snapshot, delete_volume, list_volume_names, run_until_success
from promises.fields import BLOCK_SIZE, decode_fields, get_block_fields
from promises.history import SUCCEEDED, Difference, Request, Snapshot, VolumeHistory
from promises.nbd_client import Command
from promises.recorder import Recorder, connect_client, record_connection
from promises.request_mix import BLOCK_COUNT, read_all_blocks, send_burst


def read_export(cluster: Cluster, uri: str, snapshot: Snapshot) -> None:
    """Reads all blocks through `uri`, and records that as reads of `snapshot`."""
    def read_once() -> bool:
        try:
            return read_all_blocks(Recorder(connect_client(cluster, uri), snapshot.reads))
        except OSError:
            return False

    wait_until(read_once, f"{snapshot.name} is read")


def read_snapshot(cluster: Cluster, snapshot: Snapshot, gateway: str) -> None:
    uri = run_until_success(cluster, "snapshot", "attach", snapshot.name, "--gateway", gateway)
    read_export(cluster, uri, snapshot)
    run_until_success(cluster, "snapshot", "detach", snapshot.name)


def record_difference(cluster: Cluster, base: Snapshot, target: Snapshot) -> None:
    output = run_until_success(cluster, "snapshot", "diff", base.name, target.name, "--json")
    target.differences.append(Difference(base, {
        offset // BLOCK_SIZE: entry["zero"] for entry in json.loads(output)
        for offset in range(entry["offset"], entry["offset"] + entry["length"], BLOCK_SIZE)}))


def clone_snapshot(cluster: Cluster, snapshot: Snapshot, name: str) -> None:
    run_until_success(cluster, "volume", "clone", snapshot.name, name,
                      is_done=lambda: name in list_volume_names(cluster))


def export_and_import_snapshot(cluster: Cluster, snapshot: Snapshot, name: str) -> None:
    """The image file counts as a read of `snapshot`."""
    path = cluster.directory / f"{name}.raw"
    start_time = time.monotonic()
    run_until_success(cluster, "volume", "export", snapshot.name, path)
    fields = get_block_fields(0, BLOCK_COUNT)
    snapshot.reads.append(Request(Command.READ, fields, decode_fields(path.read_bytes(), fields),
                                  start_time, time.monotonic(), SUCCEEDED))
    run_until_success(cluster, "volume", "import", path, name,
                      is_done=lambda: name in list_volume_names(cluster))
    path.unlink()


def use_snapshot_copy(cluster: Cluster, snapshot: Snapshot, name: str, gateway: str) -> None:
    """Deletes `snapshot`. Then reads, renames, modifies and deletes its copy, the volume `name`."""
    delete_snapshot(cluster, snapshot.name)
    uri = run_until_success(cluster, "volume", "attach", name, "--force", "--gateway", gateway)
    read_export(cluster, uri, snapshot)
    new_name = f"{name}-renamed"
    run_until_success(cluster, "volume", "rename", name, new_name,
                      is_done=lambda: new_name in list_volume_names(cluster))
    history = snapshot.copies[name] = VolumeHistory()
    generator = random.Random(name)

    def modify_and_read() -> bool:
        if recorder := record_connection(cluster, uri, history):
            send_burst(recorder, generator)
            recorder.receive_replies()
        return read_all_blocks(recorder)

    wait_until(modify_and_read, f"{name} is modified and read")
    delete_volume(cluster, new_name)
