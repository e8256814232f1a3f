"""Restores of the metadata while the storage nodes run at addresses that the backup lacks."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.client import Client
from harness.cluster import BINARY, MIB, Cluster
from harness.scenarios import SMALL_CLUSTER, can_read, restart_on_blank_disks
from harness.waiting import wait_until

NEW_PORT = 7450


def write_and_back_up(cluster: Cluster) -> Path:
    path = cluster.directory / "metadata.backup"
    Client(cluster.create_attached_volume("vm", MIB)).write(0, b"data")
    cluster.run("metadata", "backup", path)
    return path


@contextlib.contextmanager
def run_at_new_port(cluster: Cluster, names: list[str]) -> Iterator[None]:
    cluster.kill_nodes(*names)
    nodes = cluster.get_nodes()
    with contextlib.ExitStack() as stack:
        for name in names:
            cluster.set_config_value(name, "address", f"{nodes[name]['host']}:{NEW_PORT}")
            log = stack.enter_context(open(cluster.directory / f"logs/{name}.log", "a"))
            process = stack.enter_context(subprocess.Popen(
                [BINARY, "run", "storage", "--config", cluster.directory / f"config/{name}.toml"],
                stderr=log))
            stack.callback(process.kill)
        yield


def assert_restores(cluster: Cluster, path: Path) -> None:
    def try_restore() -> subprocess.CompletedProcess[str] | None:
        """It is refused until most storage nodes have asked to join a cluster on blank disks."""
        attempt = cluster.run("metadata", "restore", path, "--yes", expected_status=None)
        return None if "witnesses answer whether" in attempt.stderr else attempt

    result = wait_until(try_restore, "the restore is accepted")
    assert "to exclude a shard 2" in result.stderr
    # The plan lacks the positions of the silent witnesses, which supersede it once they register.
    if result.returncode != 0:
        assert "has continued without generation" in result.stderr
        cluster.run("metadata", "restore", path, "--yes")
    uri = cluster.attach("vm")
    assert can_read(uri, 30)
    assert Client(uri).read(0, 4) == b"data"


def test_removed_nodes_do_not_count_as_silent(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 22})
    names = cluster.get_node_names("storage")
    storage_names, removed_names = names[:11], names[11:]
    cluster.run("node", "drain", *removed_names, "--wait")
    cluster.kill_nodes(*removed_names)
    cluster.run("node", "remove", *removed_names)
    path = write_and_back_up(cluster)
    restart_on_blank_disks(cluster, *cluster.get_node_names("metadata"))

    with run_at_new_port(cluster, storage_names):
        assert_restores(cluster, path)


def test_restore_beside_a_surviving_minority(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER)
    path = write_and_back_up(cluster)
    cluster.kill_nodes("metadata-1", "metadata-2")

    with run_at_new_port(cluster, cluster.get_node_names("storage")):
        assert_restores(cluster, path)


def test_refusal_names_the_dead_metadata_node_as_a_cause(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER)
    path = write_and_back_up(cluster)
    cluster.kill_nodes("metadata-2")
    (cluster.directory / "metadata-2/disk").unlink()
    restart_on_blank_disks(cluster, "metadata-0", "metadata-1")

    with run_at_new_port(cluster, cluster.get_node_names("storage")):
        refusal = cluster.run("metadata", "restore", path, "--yes", expected_status=1)
        assert "metadata_addresses" in refusal.stderr
        cluster.start_nodes("metadata-2")
        assert_restores(cluster, path)
