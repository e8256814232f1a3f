"""`caldera backup` restores exactly the snapshot, or fails and leaves nothing behind."""

import os
import resource
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.client import Client, assert_same_data
from harness.cluster import MIB, Cluster, run_caldera
from harness.waiting import wait_until


def assert_backup_restores(cluster: Cluster, path: Path, expected: bytes) -> None:
    run_caldera("backup", "verify", path)
    cluster.run("backup", "restore", path, path.name)
    info = cluster.run_json("volume", "info", path.name)
    assert (info["size_bytes"], info["gateway"]) == (len(expected), None)
    assert_same_data(Client(cluster.attach(path.name)).read(0, len(expected)), expected)


@pytest.mark.sanitized
def test_chain_restores_each_snapshot(cluster: Cluster, scratch_directory: Path) -> None:
    directory = scratch_directory / "backups"
    directory.mkdir()
    expected: dict[str, bytes] = {}

    def back_up(volume: str, name: str, client: Client) -> int:
        cluster.run("snapshot", "create", f"{volume}@{name}")
        base = ["--base", directory / list(expected)[-1]] if expected else []
        report = cluster.run_json("backup", "create", f"{volume}@{name}", directory / name, *base)
        expected[name] = client.read(0, report["size_bytes"])
        return report["copied_bytes"]

    client = Client(cluster.create_attached_volume("vm", 12 * MIB + 512))
    client.write(0, os.urandom(12 * MIB + 512))
    assert back_up("vm", "full", client) == 12 * MIB + 512
    assert back_up("vm", "unchanged", client) == 0
    client.write(4100, os.urandom(10))
    client.discard(MIB, 2 * MIB)
    assert back_up("vm", "modified", client) == 4096

    cluster.run("volume", "resize", "vm", "--size", "16M")
    client.disconnect()
    client = Client(cluster.attach("vm"))
    client.write(11 * MIB, os.urandom(5 * MIB))
    back_up("vm", "grown", client)
    cluster.run("volume", "clone", "vm@full", "clone")
    back_up("clone", "shrunk", Client(cluster.attach("clone")))
    cluster.run("volume", "resize", "clone", "--size", "20M")
    cluster.run("volume", "rename", "clone", "renamed")
    back_up("renamed", "regrown", Client(cluster.attach("renamed")))

    cluster.run("snapshot", "delete", "vm@full", "vm@grown", "--yes")  # None is attached.
    moved = directory.rename(scratch_directory / "moved")
    for name, contents in expected.items():
        assert_backup_restores(cluster, moved / name, contents)
    (scratch_directory / "latest").symlink_to(moved / "modified")
    chain = cluster.run_json("backup", "verify", scratch_directory / "latest")
    assert [entry["snapshot"] for entry in chain] == ["vm@modified", "vm@unchanged", "vm@full"]


def test_failures_are_loud_and_leave_nothing(cluster: Cluster, scratch_directory: Path) -> None:
    full, increment, new = (scratch_directory / name for name in ("full", "increment", "new"))
    client = Client(cluster.create_attached_volume("vm", 8 * MIB))
    for day in ("monday", "tuesday"):
        client.write(0, os.urandom(MIB))
        cluster.run("snapshot", "create", f"vm@{day}")
    cluster.run("backup", "create", "vm@monday", full)
    cluster.run("backup", "create", "vm@tuesday", increment, "--base", full)

    def assert_failure(message: str, *arguments: object, **options: object) -> None:
        assert message in run_caldera("--config", cluster.directory / "client.toml", "backup",
                                      *arguments, expected_status=1, **options).stderr
        assert set(scratch_directory.iterdir()) <= {full, increment}
        assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["vm"]

    def assert_chain_is_refused(message: str) -> None:
        assert_failure(message, "verify", increment)
        assert_failure(message, "restore", increment, "restored")
        assert_failure(message, "create", "vm@tuesday", new, "--base", increment)

    assert_failure("exists", "create", "vm@tuesday", full)
    assert_failure("exists", "restore", full, "vm")
    assert_failure("absent", "create", "vm@absent", new)
    assert_failure("too large", "create", "vm@monday", new,
                   preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB)))

    for path in (full, increment):
        intact = path.read_bytes()
        for damaged in (intact[:-1], intact[:MIB], intact[:4096] + bytes(512) + intact[4608:]):
            path.write_bytes(damaged)
            assert_chain_is_refused(f"{path} is damaged")
        path.write_bytes(intact)

    cluster.run("snapshot", "delete", "vm@monday", "--yes")
    assert_failure("make a full backup", "create", "vm@tuesday", new, "--base", full)
    cluster.run("snapshot", "create", "vm@monday")
    assert_failure("different snapshot", "create", "vm@tuesday", new, "--base", full)
    full.unlink()
    assert_chain_is_refused("the chain is broken")
    cluster.run("backup", "create", "vm@monday", full)
    assert_chain_is_refused("is a different backup")
    shutil.copy(increment, full)
    assert_chain_is_refused("is a different backup")

    partial = new.with_suffix(".caldera-tmp.partial")
    cluster.pause_nodes(*cluster.get_node_names("storage"))
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(assert_failure, "tuesday", "create", "vm@tuesday", new)
        wait_until(partial.exists, "the backup has started")
        assert "another process" in cluster.run("backup", "create", "vm@tuesday", new,
                                                expected_status=1).stderr
        cluster.run("snapshot", "delete", "vm@tuesday", "--yes")
        cluster.resume_nodes(*cluster.get_node_names("storage"))
        backup.result()
