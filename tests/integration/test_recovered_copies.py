"""The copies of a moved volume that a recovery leaves, during and after an upgrade from 0.4.0."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

pytestmark = pytest.mark.previous_release


@pytest.fixture
def old(scratch_directory: Path) -> Iterator[Cluster]:
    """Has moved "vm" and "trashed" to a shard that its metadata backup lacks."""
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as cluster:
        for name in ("vm", "trashed"):
            Client(cluster.create_attached_volume(name, MIB)).write(0, b"older")
            cluster.run("volume", "detach", name, "--force")
        cluster.run("trash", "move", "trashed")
        cluster.run("metadata", "backup", cluster.directory / "metadata.backup")
        cluster.run("metadata", "add-shards", "--total", 2, "--wait")
        yield cluster


def get_identifiers(cluster: Cluster) -> dict[str, str]:
    return {volume["name"]: volume["id"] for volume in cluster.run_json("volume", "list")}


def test_finalization_separates_the_copies_of_an_earlier_recovery(old: Cluster) -> None:
    old.run("metadata", "remove-shard", 1, "--wait")
    new = Cluster(old.directory)
    new.run("metadata", "restore", old.directory / "metadata.backup", "--yes")  # Only the command.
    old.run("metadata", "resume-reclamation", "--yes")
    identifier = get_identifiers(old)["vm"]
    assert get_identifiers(old) == {"vm": identifier, "vm.recovered-1": identifier}
    old.run("volume", "rename", "vm.recovered-1", "copy")
    old.kill_nodes(*old.get_node_names())
    new.start_all()
    guest = Client(new.attach("copy"))
    guest.write(0, b"c" * 4096)

    new.run("cluster", "finalize-upgrade", "--yes")

    wait_until(lambda: len(set(get_identifiers(new).values())) == 3, "three identifiers exist")
    assert get_identifiers(new)["vm"] == identifier
    assert sum(name.startswith("trashed.recovered-") for name in get_identifiers(new)) == 1
    guest.write(0, b"later")
    new.run("volume", "move", "copy", "--shard", 2)
    assert guest.read(0, 5) == b"later"
    assert Client(new.attach("vm")).read(0, 5) == b"older"


def test_recovery_that_finds_a_copy_waits_for_the_upgrade_of_running_nodes(old: Cluster) -> None:
    old.run("volume", "move", "vm", "--shard", 2)
    identifier = get_identifiers(old)["vm"]
    new = Cluster(old.directory)
    old.kill_nodes(*(name for name in old.get_node_names() if name != "worker-0"))
    new.start_all()

    refusal = new.run("metadata", "restore", old.directory / "metadata.backup", "--yes",
                      expected_status=1)
    assert "'worker-0' runs release 0.4.0" in refusal.stderr
    new.kill_nodes("worker-0")
    new.start_nodes("worker-0")

    wait_until(lambda: new.run("metadata", "resume-reclamation", "--yes",
                               expected_status=None).returncode == 0, "the recovery finishes")
    identifiers = get_identifiers(new)
    assert identifiers["vm"] == identifier
    assert len(set(identifiers.values())) == 2
