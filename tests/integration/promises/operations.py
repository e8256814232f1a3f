"""Management operations that must keep the promises while they overlap with load and faults.

A fault may make the cluster refuse an operation, so each is repeated until it succeeds.
"""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from harness.gateway_group import GROUP_NAME
from harness.waiting import wait_until
from promises.commands import COMMAND_TIMEOUT_SECONDS
from promises.fields import BLOCK_SIZE
from promises.history import Interval
from promises.volume_load import LoadOptions
from promises.workload import Workload

Arguments = list[object]
Operation = Callable[[Workload, random.Random], Arguments]

MAX_INTERVAL_SECONDS = 2
MAX_SHARD_COUNT = 8
SCHEDULE_NAME = "scheduled"
KEEP_COUNT = 2
LIMITED_IOPS = 500

# One metadata node is spare.
CLUSTER_OPTIONS = {"metadata_nodes": 8}
LOAD_OPTIONS = LoadOptions(gateways=(GROUP_NAME,), flatten_probability=0.3, clone_probability=0.5)


def move_volume(workload: Workload, generator: random.Random) -> Arguments:
    return ["volume", "move", generator.choice(workload.volumes).name,
            "--gateway", generator.choice(workload.cluster.get_node_names("gateway"))]


def limit_volume(workload: Workload, generator: random.Random) -> Arguments:
    return ["volume", "limit", generator.choice(workload.volumes).name,
            *generator.choice([[], ["--iops", LIMITED_IOPS]])]


def resize_volume(workload: Workload, generator: random.Random) -> Arguments:
    name = generator.choice(workload.volumes).name
    size_bytes = workload.cluster.run_json("volume", "info", name)["size_bytes"]
    return ["volume", "resize", name, "--size", size_bytes + BLOCK_SIZE]


def list_metadata_nodes(workload: Workload) -> tuple[list[str], list[str]]:
    """Returns the nodes of the cluster group, and the other nodes."""
    members = workload.cluster.run_json("metadata", "groups")[0]["nodes"]
    return members, [name for name in workload.cluster.get_node_names("metadata")
                     if name not in members]


def replace_metadata_node(workload: Workload, generator: random.Random) -> Arguments:
    members, others = list_metadata_nodes(workload)
    return ["metadata", "replace", generator.choice(members), generator.choice(others)]


def drain_metadata_node(workload: Workload, generator: random.Random) -> Arguments:
    return ["metadata", "drain", generator.choice(list_metadata_nodes(workload)[0])]


def add_shard(workload: Workload, _generator: random.Random) -> Arguments:
    group_count = len(workload.cluster.run_json("metadata", "groups"))
    return ["metadata", "add-shards", "--total", min(group_count, MAX_SHARD_COUNT)]


def rebalance_storage(_workload: Workload, generator: random.Random) -> Arguments:
    return ["rebalance", generator.choice(["start", "start", "cancel"])]


def start_maintenance(workload: Workload, generator: random.Random) -> Arguments:
    return ["maintenance", "start", generator.choice(workload.cluster.get_node_names("storage")),
            "--duration", "5s"]


def run_operation(workload: Workload, generator: random.Random, operation: Operation) -> None:
    def run_command() -> bool:
        arguments = operation(workload, generator)
        result = workload.cluster.run(*arguments, "--timeout", COMMAND_TIMEOUT_SECONDS,
                                      expected_status=None)
        print(f"{' '.join(map(str, arguments))} -> {result.returncode} {result.stderr.strip()}",
              flush=True)
        assert result.returncode in (0, 1)
        return result.returncode == 0

    wait_until(run_command, f"{operation.__name__} succeeds")


@contextlib.contextmanager
def run_schedule(workload: Workload) -> Iterator[None]:
    """Snapshots every volume each second, and adds the retained snapshots to the history."""
    cluster = workload.cluster
    cluster.run("schedule", "set", SCHEDULE_NAME, "--every", "1s", "--keep", KEEP_COUNT)
    yield
    # The next run of this interval is far away, so the snapshots stop changing.
    cluster.run("schedule", "set", SCHEDULE_NAME, "--every", "366d", "--keep", KEEP_COUNT)
    wait_until(lambda: not cluster.run_json("schedule", "list")[0]["running"], "the run ends")
    cluster.run("schedule", "delete", SCHEDULE_NAME, "--yes")
    unix_offset = time.time() - time.monotonic()
    for volume in workload.volumes:
        snapshots = [snapshot for snapshot in cluster.run_json("snapshot", "list", volume.name)
                     if snapshot["name"].startswith(SCHEDULE_NAME)]
        assert len(snapshots) == KEEP_COUNT, snapshots
        for snapshot in snapshots:
            due_time = datetime.fromisoformat(snapshot["name"].rpartition("-")[2]).timestamp()
            volume.record_snapshot(snapshot["name"],
                                   Interval(due_time - unix_offset, time.monotonic()))


@contextlib.contextmanager
def run_operations(workload: Workload, generator: random.Random) -> Iterator[None]:
    """Runs every operation at least once, and repeats them until the block ends.

    It needs CLUSTER_OPTIONS, LOAD_OPTIONS and run_gateway_group().
    """
    stop_event = threading.Event()

    def repeat_operations(seed: float, *operations: Operation) -> None:
        thread_generator = random.Random(seed)
        while True:
            for operation in operations:
                stop_event.wait(thread_generator.uniform(0, MAX_INTERVAL_SECONDS))
                run_operation(workload, thread_generator, operation)
            if stop_event.is_set():
                return

    # The drain leaves a node without replicas, which can then replace any other.
    sequences = [[move_volume], [drain_metadata_node, replace_metadata_node, add_shard],
                 [rebalance_storage, start_maintenance], [limit_volume, resize_volume]]
    with run_schedule(workload), ThreadPoolExecutor(len(sequences)) as executor:
        futures = [executor.submit(repeat_operations, generator.random(), *operations)
                   for operations in sequences]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    wait_until(lambda: all(group["settled"] for group in
                           workload.cluster.run_json("metadata", "groups")), "groups settle")
