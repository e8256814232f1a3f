"""The recorded load on one volume: NBD requests, reconnects, snapshots and forced attaches."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from harness.cluster import Cluster
from harness.gateway_group import GROUP_NAME
from harness.waiting import wait_until
from promises.commands import create_snapshot, delete_snapshot, run_until_success
from promises.fields import BLOCK_SIZE
from promises.history import SUCCEEDED, Interval, Snapshot, VolumeHistory
from promises.nbd_client import Command
from promises.recorder import Recorder, record_connection
from promises.request_mix import (BLOCK_COUNT, BURST_REQUEST_COUNT, QUEUE_DEPTH, read_all_blocks,
                                  send_burst)
from promises.snapshot_load import (clone_snapshot, export_and_import_snapshot, read_snapshot,
                                    record_difference, use_snapshot_copy)

RETAINED_SNAPSHOT_COUNT = 2
SHARED_WRITER_COUNT = 3
RETRY_DELAY_SECONDS = 0.1
RECONNECT_PROBABILITY = 0.04


@dataclass(frozen=True)
class LoadOptions:
    """The rate applies to each writing connection. A snapshot precedes each forced attach."""

    volume_count: int = 3
    shared_volume_count: int = 0  # How many of them have several writing connections at once.
    requests_per_second: float = 400
    snapshot_interval_seconds: float = 3
    forced_attach_probability: float = 0.25
    flatten_probability: float = 0
    clone_probability: float = 0  # That a deleted snapshot is first cloned.
    import_probability: float = 0  # That it is exported and imported instead.
    gateways: tuple[str, ...] = ()  # Empty: all gateways of the cluster.
    has_other_load: bool = False  # If so, the cluster need not become idle or empty.


class VolumeLoad:
    """Creates and attaches the volume. `start_thread` runs a function concurrently."""

    def __init__(self, cluster: Cluster, name: str, gateway: str, options: LoadOptions,
                 is_shared: bool, stop_event: threading.Event,
                 start_thread: Callable[[Callable[[], None]], None]) -> None:
        self.name = name
        self.history = VolumeHistory(is_shared=is_shared)
        self._cluster = cluster
        self._options = options
        self._stop_event = stop_event
        self._start_thread = start_thread
        self._retained_snapshots: list[Snapshot] = []
        self._external_snapshots: list[Snapshot] = []
        self._connect_locks = [threading.Lock()]
        cluster.run("volume", "create", name, "--size", BLOCK_COUNT * BLOCK_SIZE,
                    *([] if gateway == GROUP_NAME else ["--for-gateway", gateway]))
        self._attach_options = ["--shared"] if self.history.is_shared else []
        self._uris = [cluster.attach(name, "--gateway", gateway, *self._attach_options)]

    def start(self, gateways: list[str]) -> None:
        self._start_writers(0)
        self._start_thread(lambda: self._send_commands(gateways))

    def connect(self, attachment_index: int | None = None) -> Recorder | None:
        """Uses the newest attachment by default. Returns None if the connection fails."""
        index = len(self._uris) - 1 if attachment_index is None else attachment_index
        # Overlapping handshakes would leave it undefined which connection is the newer one.
        with self._connect_locks[index]:
            return record_connection(self._cluster, self._uris[index], self.history, index)

    def force_attach(self, gateway: str) -> None:
        """The load on the old URI continues until it is refused. Calls must not overlap."""
        start_time = time.monotonic()
        self._add_attachment(self._attach(gateway, "--force"), start_time)

    def flatten(self, gateway: str) -> None:
        """Rolls back to the current contents, so that it inherits them, and copies under load."""
        start_time = time.monotonic()
        snapshot = f"{self.name}@parent"
        run_until_success(self._cluster, "volume", "detach", self.name, "--force")
        create_snapshot(self._cluster, snapshot)
        run_until_success(self._cluster, "snapshot", "rollback", snapshot, "--yes")
        delete_snapshot(self._cluster, snapshot)
        self._add_attachment(self._attach(gateway), start_time)
        run_until_success(self._cluster, "volume", "flatten", self.name)

    def record_snapshot(self, name: str, creation: Interval) -> None:
        """Adds a snapshot that the caller has taken, which read_back() then reads."""
        snapshot = Snapshot(f"{self.name}@{name}", creation)
        self.history.snapshots.append(snapshot)
        self._external_snapshots.append(snapshot)

    def count_successes(self, command: Command, start_time: float) -> int:
        """Counts the successful requests that were sent after `start_time`."""
        return sum(request.command == command and request.outcome == SUCCEEDED
                   and request.start_time > start_time for request in self.history.get_requests())

    def read_back(self, gateways: list[str]) -> None:
        """Tries each revoked URI, and reads the volume and its snapshots. The load must be over."""
        for index in range(len(self._uris) - 1):
            read_all_blocks(self.connect(index))
        wait_until(lambda: read_all_blocks(self.connect()), f"{self.name} is read")
        snapshots = self._retained_snapshots + self._external_snapshots
        for snapshot, gateway in zip(snapshots, itertools.cycle(gateways)):
            read_snapshot(self._cluster, snapshot, gateway)

    def _attach(self, gateway: str, *options: str) -> str:
        return run_until_success(self._cluster, "volume", "attach", self.name, "--gateway", gateway,
                                 *options, *self._attach_options)

    def _add_attachment(self, uri: str, revocation_start_time: float) -> None:
        self.history.forced_attaches.append(Interval(revocation_start_time, time.monotonic()))
        self._connect_locks.append(threading.Lock())
        self._uris.append(uri)
        self._start_writers(len(self._uris) - 1)

    def _start_writers(self, attachment_index: int) -> None:
        for writer_index in range(SHARED_WRITER_COUNT if self.history.is_shared else 1):
            seed = f"{self.name} {attachment_index} {writer_index or ''}".rstrip()
            self._start_thread(partial(self._send_requests, attachment_index, random.Random(seed)))

    def _send_requests(self, attachment_index: int, generator: random.Random) -> None:
        displaced: Recorder | None = None
        while not self._stop_event.is_set():
            is_revoked = attachment_index < len(self._uris) - 1
            if recorder := self.connect(attachment_index):
                displaced = self._use_connection(recorder, displaced, generator)
            elif is_revoked:
                break
            else:
                self._stop_event.wait(RETRY_DELAY_SECONDS)
        if displaced:
            displaced.close()

    def _use_connection(self, recorder: Recorder, displaced: Recorder | None,
                        generator: random.Random) -> Recorder:
        """Returns `recorder` with requests in flight, either closed or to be displaced."""
        while recorder.is_open and not (recorder.has_failed_request or self._stop_event.is_set()):
            next_burst_time = (time.monotonic()
                               + BURST_REQUEST_COUNT / self._options.requests_per_second)
            send_burst(recorder, generator)
            if displaced:
                send_burst(displaced, generator, QUEUE_DEPTH)
                displaced.receive_replies()
                displaced.close()
                displaced = None
            if generator.random() < RECONNECT_PROBABILITY:
                break
            recorder.receive_replies()
            self._stop_event.wait(next_burst_time - time.monotonic())
        if displaced:
            displaced.close()
        if generator.random() < 0.5:
            recorder.close()
        return recorder

    def _send_commands(self, gateways: list[str]) -> None:
        generator = random.Random(self.name)
        flatten_generator = random.Random(f"{self.name} flatten")
        clone_generator = random.Random(f"{self.name} clone")
        for index in itertools.count():
            delay_seconds = generator.uniform(0, 2 * self._options.snapshot_interval_seconds)
            if self._stop_event.wait(delay_seconds):
                return
            self._create_snapshot(f"{self.name}@snapshot{index}")
            if generator.random() < self._options.forced_attach_probability:
                self.force_attach(generator.choice(gateways))
            if flatten_generator.random() < self._options.flatten_probability:
                self.flatten(flatten_generator.choice(gateways))
            if len(self._retained_snapshots) > RETAINED_SNAPSHOT_COUNT:
                snapshot = self._retained_snapshots.pop(
                    generator.randrange(RETAINED_SNAPSHOT_COUNT))
                read_snapshot(self._cluster, snapshot, generator.choice(gateways))
                record_difference(self._cluster, self._retained_snapshots[0], snapshot)
                self._delete_snapshot(snapshot, clone_generator, gateways)

    def _delete_snapshot(self, snapshot: Snapshot, generator: random.Random,
                         gateways: list[str]) -> None:
        """May first copy `snapshot` to a volume, which is then used."""
        copy_name = snapshot.name.replace("@", "-")
        sample = generator.random()
        if sample < self._options.clone_probability:
            clone_snapshot(self._cluster, snapshot, copy_name)
        elif sample < self._options.clone_probability + self._options.import_probability:
            export_and_import_snapshot(self._cluster, snapshot, copy_name)
        else:
            delete_snapshot(self._cluster, snapshot.name)
            return
        use_snapshot_copy(self._cluster, snapshot, copy_name, generator.choice(gateways))

    def _create_snapshot(self, name: str) -> None:
        start_time = time.monotonic()
        create_snapshot(self._cluster, name)
        snapshot = Snapshot(name, Interval(start_time, time.monotonic()))
        self.history.snapshots.append(snapshot)
        self._retained_snapshots.append(snapshot)
