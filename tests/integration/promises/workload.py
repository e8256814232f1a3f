"""A recorded load on several volumes, and the verification that follows it."""

import contextlib
import errno
import itertools
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from harness.cluster import Cluster
from harness.waiting import TIMEOUT_SECONDS, wait_until
from promises.checker import check_history
from promises.history import SUCCEEDED, UNKNOWN, History, Interval
from promises.nbd_client import Command
from promises.volume_load import LoadOptions, VolumeLoad

PROGRESS_REQUEST_COUNT = 100
MAX_REPORTED_VIOLATION_COUNT = 10
MAX_EMPTY_USED_FRACTION = 0.05
OUTCOME_NAMES = {SUCCEEDED: "succeeded", UNKNOWN: "unknown", errno.ENOSPC: "out_of_space"}


class Workload:
    """Volume i starts on gateway i modulo the number of gateways."""

    def __init__(self, cluster: Cluster, name_prefix: str, options: LoadOptions) -> None:
        self.cluster = cluster
        self.gateways = list(options.gateways) or sorted(
            node["name"] for node in cluster.run_json("node", "list") if node["role"] == "gateway")
        self._has_other_load = options.has_other_load
        self._stop_event = threading.Event()
        self._threads: list[threading.Thread] = []
        self._errors: list[Exception] = []
        self.volumes = [
            VolumeLoad(cluster, f"{name_prefix}{index}", gateway, options,
                       index < options.shared_volume_count, self._stop_event, self.start_thread)
            for index, gateway in zip(range(options.volume_count), itertools.cycle(self.gateways))]
        self.history = History({volume.name: volume.history for volume in self.volumes})

    def start(self) -> None:
        for volume in self.volumes:
            volume.start(self.gateways)

    def request_stop(self) -> None:
        self._stop_event.set()

    def wait_for_progress(self, request_count: int = PROGRESS_REQUEST_COUNT) -> None:
        """Waits until each volume has completed `request_count` new writes."""
        start_time = time.monotonic()
        for volume in self.volumes:
            self.wait_until(
                lambda: volume.count_successes(Command.WRITE, start_time) >= request_count,
                f"{volume.name} completes {request_count} writes")

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        """Polls `condition`. Raises the exception of a thread as soon as one has failed."""
        wait_until(lambda: self._errors or condition(), description)
        self._raise_thread_error()

    @contextlib.contextmanager
    def record_storage_outage(self) -> Iterator[None]:
        """The caller keeps fewer than 11 storage hosts reachable for the whole block."""
        start_time = time.monotonic()
        yield
        self.history.storage_outages.append(Interval(start_time, time.monotonic()))

    def snapshot_all_volumes(self, name: str) -> Interval:
        """Snapshots every volume of the cluster with one command, and returns its duration."""
        start_time = time.monotonic()
        self.cluster.run("snapshot", "create", "--all", name)
        creation = Interval(start_time, time.monotonic())
        for volume in self.volumes:
            volume.record_snapshot(name, creation)
        return creation

    def verify(self) -> None:
        """Ends the load, and checks the history and the cluster. All faults must have ended."""
        self.wait_for_progress()
        self.request_stop()
        for thread in self._threads:
            thread.join(TIMEOUT_SECONDS)
            assert not thread.is_alive(), f"a request is unanswered after {TIMEOUT_SECONDS} s"
        self._raise_thread_error()
        for volume in self.volumes:
            wait_until(lambda: not self.cluster.run_json("volume", "info", volume.name)[
                "flattening"], f"{volume.name} is flattened")
            volume.read_back(self.gateways)
            # The other gateway has no cache of the volume, so it reads the storage nodes.
            holder = self.cluster.run_json("volume", "info", volume.name)["gateway"]
            volume.force_attach(self.gateways[self.gateways.index(holder) - 1])
            volume.read_back(self.gateways)
        print(f"history: {self.summarize_history()}", flush=True)
        violations = list(itertools.islice(check_history(self.history),
                                           MAX_REPORTED_VIOLATION_COUNT))
        assert not violations, "\n".join(map(str, violations))
        if not self._has_other_load:
            self.cluster.wait_until_consistent()
            self.cluster.wait_until_healthy()

    def delete_volumes(self) -> None:
        """Without other load, it also waits until the cluster is empty."""
        self.cluster.run("volume", "detach", *self.history.volumes, "--force")
        self.cluster.run("volume", "delete", *self.history.volumes, "--yes")
        wait_until(lambda: self._has_other_load
                   or self.get_used_fraction() < MAX_EMPTY_USED_FRACTION, "space is reclaimed")

    def get_used_fraction(self) -> float:
        """Waits for a leader of the cluster group, without which `status` lists no node."""
        status = wait_until(
            lambda: (status := self.cluster.get_status())["raw_capacity_bytes"] and status,
            "status has the capacity")
        return float(status["raw_used_bytes"] / status["raw_capacity_bytes"])

    def summarize_history(self) -> dict[str, int]:
        counts: Counter[str] = Counter()
        for volume in self.history.volumes.values():
            counts.update(OUTCOME_NAMES.get(request.outcome, "failed")
                          for request in volume.get_requests())
            counts.update(connections=len(volume.connections), snapshots=len(volume.snapshots),
                          forced_attaches=len(volume.forced_attaches),
                          copies=sum(len(snapshot.copies) for snapshot in volume.snapshots))
        return dict(counts)

    def start_thread(self, function: Callable[[], None]) -> None:
        """verify() waits for `function`, and raises its exception."""
        def run_function() -> None:
            try:
                function()
            except Exception as error:
                self._errors.append(error)

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        self._threads.append(thread)

    def _raise_thread_error(self) -> None:
        if self._errors:
            raise self._errors[0]


@contextlib.contextmanager
def run_workload(cluster: Cluster, options: LoadOptions = LoadOptions(),
                 name_prefix: str = "volume") -> Iterator[Workload]:
    """Runs the load for the duration of the block, and verifies it afterwards."""
    workload = Workload(cluster, name_prefix, options)
    try:
        workload.start()
        workload.wait_for_progress()
        yield workload
        workload.verify()
    finally:
        workload.request_stop()
