"""Commands whose files change or are in use, or whose terminal closes."""

import mmap
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import BINARY, MIB, run_caldera
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.real_disk


def start_command(cluster, *arguments, hangup_handler=signal.SIG_DFL):
    return subprocess.Popen(
        [BINARY, "--config", cluster.directory / "client.toml", *map(str, arguments)],
        stderr=subprocess.PIPE, text=True,
        preexec_fn=lambda: signal.signal(signal.SIGHUP, hangup_handler))


def get_read_byte_count(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[1])


def test_import_fails_if_its_file_is_overwritten(start_cluster, scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER)
    image_path = scratch_directory / "image.raw"
    image_path.write_bytes(generate_data(MIB, "old") * 128)
    cluster.pause_nodes("storage-0")
    process = start_command(cluster, "volume", "import", image_path, "volume")
    wait_until(lambda: get_read_byte_count(process) > 4 * MIB, "the import reads the file")
    with image_path.open("r+b") as image:  # As a guest or `rsync --inplace` does.
        image.write(generate_data(MIB, "new") * 128)
    cluster.resume_nodes("storage-0")

    assert "was modified" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert process.returncode == 1
    assert cluster.run_json("volume", "list") == []


@pytest.mark.parametrize("is_ignored", [False, True], ids=["terminal", "nohup"])
def test_export_leaves_no_snapshot_after_sighup(start_cluster, scratch_directory, is_ignored):
    cluster = start_cluster(**SMALL_CLUSTER)
    Client(cluster.create_attached_volume("volume", "8M")).write(0, generate_data(8 * MIB, 0))
    image_path = scratch_directory / "image.raw"
    storage_names = cluster.get_node_names("storage")
    cluster.pause_nodes(*storage_names)
    process = start_command(cluster, "volume", "export", "volume", image_path,
                            hangup_handler=signal.SIG_IGN if is_ignored else signal.SIG_DFL)
    wait_until(lambda: cluster.run_json("snapshot", "list"), "the export takes its snapshot")
    for _ in ("kernel", "shell"):
        process.send_signal(signal.SIGHUP)
    if not is_ignored:
        process.wait(TIMEOUT_SECONDS)
    cluster.resume_nodes(*storage_names)

    errors = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert ("interrupted" in errors) != is_ignored
    assert cluster.run_json("snapshot", "list") == []
    assert list(scratch_directory.iterdir()) == [image_path] * is_ignored


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
def test_erase_refuses_both_paths_of_a_loop_device(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    disk_path = cluster.directory / "storage-0/disk"
    device = run_tool("losetup", "--find", "--show", disk_path).strip()
    try:
        assert "in use" in run_caldera("disk", "erase", device, "--yes", expected_status=1).stderr
        cluster.kill_nodes("storage-0")
        assert device in run_caldera("disk", "erase", disk_path, "--yes", expected_status=1).stderr
        run_caldera("disk", "erase", device, "--yes")
    finally:
        run_tool("losetup", "--detach", device)


def test_import_does_not_mix_versions_of_a_mapped_file(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    path = cluster.directory / "image.raw"
    path.write_bytes(b"a" * 32 * MIB)
    with (path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          ThreadPoolExecutor() as executor):
        mapping[:8] = mapping[-8:] = bytes(8)
        command = executor.submit(cluster.run, "volume", "import", path, "vm", expected_status=None)
        version = 0
        while not command.done():
            version += 1
            mapping[:8] = mapping[-8:] = version.to_bytes(8, "little")

    if command.result().returncode != 0:
        assert "was modified" in command.result().stderr
        return
    client = Client(cluster.attach("vm"))
    first = int.from_bytes(client.read(0, BLOCK_SIZE)[:8], "little")
    last = int.from_bytes(client.read(client.size - BLOCK_SIZE, BLOCK_SIZE)[-8:], "little")
    assert first - last in (0, 1), f"the volume has versions {first} and {last}"
