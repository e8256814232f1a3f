"""Expirations of the trash and of schedules that begin while a shard has no quorum."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Iterator
from datetime import datetime

import pytest

from harness.cluster import Cluster
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

EXTRA_NODE_NAMES = ("extra-0", "extra-1", "extra-2")
ADDED_SHARDS = (3, 4, 5)


class ExtraMetadataNodes:
    """The nodes of ADDED_SHARDS, which have no replica of another group."""

    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.cluster, self.stack = cluster, stack
        self.processes = [self.start_node(index) for index in range(len(EXTRA_NODE_NAMES))]
        wait_until(lambda: sum(node["up"] for node in cluster.run_json("metadata", "list")) == 6,
                   "6 metadata nodes are up")
        cluster.run("metadata", "add-shards", "--total", ADDED_SHARDS[-1], "--wait")
        for group in cluster.run_json("metadata", "groups")[ADDED_SHARDS[0]:]:
            assert set(group["nodes"]) == set(EXTRA_NODE_NAMES), group

    def start_node(self, index: int) -> subprocess.Popen[bytes]:
        return self.stack.enter_context(
            run_extra_metadata_node(self.cluster, EXTRA_NODE_NAMES[index], index))

    def signal_majority(self, signal_number: int) -> None:
        for process in self.processes[1:]:
            process.send_signal(signal_number)

    def erase_majority(self) -> None:
        for process in self.processes[1:]:
            process.kill()
            process.wait()
        for index in (1, 2):
            (self.cluster.directory / EXTRA_NODE_NAMES[index] / "disk").unlink()
            self.start_node(index)


@pytest.fixture
def extra_nodes(start_cluster) -> Iterator[ExtraMetadataNodes]:
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2})
    with contextlib.ExitStack() as stack:
        yield ExtraMetadataNodes(cluster, stack)


def create_volume(cluster: Cluster, name: str, shard: int) -> None:
    cluster.run("volume", "create", name, "--size", "1M")
    cluster.run("volume", "move", name, "--shard", shard)


def move_to_trash(cluster: Cluster, name: str, keep_seconds: int) -> float:
    """Returns the expiry time, or 0 if the entry has already expired."""
    cluster.run("trash", "move", name, "--keep", f"{keep_seconds}s")
    entries = cluster.run_json("trash", "list")
    return datetime.fromisoformat(entries[0]["expires_at"]).timestamp() if entries else 0


def wait_for_expiry(expiry_time: float) -> None:
    remaining_seconds = expiry_time - time.time()
    if remaining_seconds <= 0:
        pytest.skip("the entry expired during the setup")
    time.sleep(remaining_seconds + 5)  # The trash is scanned every 2 s.


def force_quorum(cluster: Cluster) -> None:
    def has_recovered() -> bool:
        """The command fails or does nothing while a replica still follows its dead leader."""
        cluster.run("metadata", "force-quorum", "--yes", expected_status=None)
        return any("Reclamation is suspended" in problem
                   for problem in cluster.get_status()["problems"])

    wait_until(has_recovered, "the shards are recovered")


def test_recovery_keeps_trash_entry_that_expired_during_the_outage(extra_nodes):
    cluster = extra_nodes.cluster
    create_volume(cluster, "vm", ADDED_SHARDS[0])
    expiry_time = move_to_trash(cluster, "vm", 10)
    extra_nodes.erase_majority()
    wait_for_expiry(expiry_time)

    force_quorum(cluster)

    assert cluster.run_json("trash", "list"), "vm was deleted before resume-reclamation"


def test_run_from_the_outage_expires_no_snapshot_after_the_recovery(extra_nodes):
    cluster = extra_nodes.cluster
    for shard in (1, 2, *ADDED_SHARDS):
        create_volume(cluster, f"vm-{shard}", shard)
    cluster.run("volume-group", "set", "group", "vm-1", "vm-2")

    def get_schedule() -> dict:
        return cluster.run_json("schedule", "list")[0]

    def list_snapshots() -> set[tuple[str, str]]:
        return {(snapshot["volume"], snapshot["name"]) for shard in ADDED_SHARDS
                for snapshot in cluster.run_json("snapshot", "list", f"vm-{shard}")}

    def start_last_run() -> None:
        previous_time = get_schedule()["last_run_at"]
        cluster.run("schedule", "set", "nightly", "--every", "1s")
        wait_until(lambda: get_schedule()["last_run_at"] != previous_time, "a run starts")
        cluster.run("schedule", "set", "nightly", "--every", "366d")

    cluster.run("schedule", "set", "nightly", "--every", "366d", "--keep", 1)
    start_last_run()
    wait_until(lambda: not get_schedule()["running"], "the run ends")
    expected_snapshots = list_snapshots()
    assert len(expected_snapshots) == len(ADDED_SHARDS)
    time.sleep(1)  # The surviving replica receives the last changes.
    extra_nodes.erase_majority()
    start_last_run()

    force_quorum(cluster)

    wait_until(lambda: not get_schedule()["running"], "the run ends")
    deleted_snapshots = expected_snapshots - list_snapshots()
    assert not deleted_snapshots, f"{deleted_snapshots} expired before resume-reclamation"


def test_trash_entry_of_a_working_shard_is_restorable_or_kept(extra_nodes):
    cluster = extra_nodes.cluster
    create_volume(cluster, "vm", 1)
    expiry_time = move_to_trash(cluster, "vm", 15)
    extra_nodes.signal_majority(signal.SIGSTOP)
    try:
        time.sleep(2)  # A leader that is not paused loses its quorum.
        result = cluster.run("--timeout", 5, "trash", "restore", "vm", expected_status=None)
        wait_for_expiry(expiry_time)
    finally:
        extra_nodes.signal_majority(signal.SIGCONT)

    assert cluster.run_json("trash", "list") or cluster.run_json("volume", "list"), (
        f"vm was deleted after its restore had failed: {result.stderr}")
