"""Old and blank metadata disks destroy nothing, and the recovery commands bring volumes back."""

import shutil
import subprocess
from pathlib import Path

from harness.client import Client, assert_contents, generate_data
from harness.cluster import MIB, Cluster
from harness.waiting import wait_until

SIZE = 4 * MIB


def write_volume(uri: str, seed: str) -> bytes:
    data = generate_data(SIZE, seed)
    Client(uri).write(0, data)
    return data


def move_metadata_disks(cluster: Cluster, destination: Path, source: Path | None = None,
                        count: int = 7) -> None:
    """Stops the cluster, and replaces `count` disks with copies from `source`, or blank ones."""
    cluster.stop_all()
    destination.mkdir()
    for name in cluster.get_node_names("metadata")[:count]:
        shutil.move(cluster.directory / name, destination / name)
        if source:
            subprocess.run(["cp", "-a", "--sparse=always", source / name, cluster.directory],
                           check=True)


def start_without_waiting(cluster: Cluster) -> None:
    cluster.run("dev", "up", "--dir", cluster.directory, "--timeout", 5, expected_status=None)


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(lambda: text in " ".join(cluster.get_status()["problems"]), f"status says {text}")
    assert cluster.get_status()["health"] != "ok"


def test_rollback_of_all_metadata_disks_is_reported_and_deletes_nothing(cluster):
    old, current, forked = (cluster.directory / name for name in ("old", "current", "forked"))
    uri = cluster.create_attached_volume("vm", SIZE)
    move_metadata_disks(cluster, old, source=old)
    cluster.start_all()
    data = write_volume(uri, "current")

    move_metadata_disks(cluster, current, source=old)
    cluster.start_all()
    assert cluster.get_status()["health"] == "unavailable"
    wait_for_problem(cluster, "was rolled back")
    cluster.kill_nodes("metadata-3")
    assert "was rolled back" in cluster.run("dev", "up", "--dir", cluster.directory).stderr

    move_metadata_disks(cluster, forked, source=current)
    cluster.start_all()
    assert_contents(uri, data)
    cluster.wait_until_healthy()


def test_forced_quorum_and_restore_recover_the_volumes(cluster):
    backup = cluster.directory / "metadata.backup"
    data = write_volume(cluster.create_attached_volume("vm", SIZE), "kept")

    move_metadata_disks(cluster, cluster.directory / "majority", count=4)
    startup = cluster.run("dev", "up", "--dir", cluster.directory, expected_status=1)
    assert "caldera: Metadata group" in startup.stderr
    assert "4 of 7 replicas have a blank" in startup.stderr
    wait_for_problem(cluster, "caldera metadata force-quorum")
    assert "is lost" in cluster.run("metadata", "force-quorum", expected_status=2).stderr
    assert cluster.run_json("metadata", "force-quorum", "--yes")["generation"] == 1
    assert_contents(cluster.attach("vm"), data)

    assert cluster.run_json("metadata", "backup", backup)["volume_count"] == 1
    assert backup.stat().st_mode & 0o077 == 0
    truncated = cluster.directory / "truncated.backup"
    truncated.write_bytes(backup.read_bytes()[:-1])
    cluster.run("metadata", "restore", truncated, "--yes", expected_status=1)

    move_metadata_disks(cluster, cluster.directory / "all")
    start_without_waiting(cluster)
    wait_for_problem(cluster, "caldera metadata restore")
    assert cluster.run_json("metadata", "restore", backup, "--yes")["generation"] == 2
    assert_contents(cluster.attach("vm"), data)
    wait_for_problem(cluster, "Reclamation is suspended")
    cluster.run("metadata", "resume-reclamation", "--yes")
    cluster.wait_until_healthy()
