"""The recorded load on one volume: NBD requests, reconnects, snapshots and forced attaches."""

import itertools
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from harness.cluster import Cluster
from harness.gateway_group import GROUP_NAME
from harness.waiting import wait_until
from promises.fields import BLOCK_SIZE, FIELDS_PER_BLOCK, get_block_fields
from promises.history import SUCCEEDED, Connection, Interval, Request, Snapshot, VolumeHistory
from promises.nbd_client import Command, ExportRefusedError, NbdClient
from promises.recorder import Recorder

BLOCK_COUNT = 2048
HOT_BLOCK_COUNT = 8
READ_BACK_BLOCK_COUNT = 256
QUEUE_DEPTH = 16
BURST_REQUEST_COUNT = 64
RETAINED_SNAPSHOT_COUNT = 2
RETRY_DELAY_SECONDS = 0.1
COMMAND_TIMEOUT_SECONDS = 20

HOT_PROBABILITY = 0.5
UNALIGNED_PROBABILITY = 0.25
RECONNECT_PROBABILITY = 0.04
COMMAND_WEIGHTS = {Command.READ: 45, Command.WRITE: 48, Command.TRIM: 3, Command.WRITE_ZEROES: 2,
                   Command.FLUSH: 2}
BLOCK_COUNT_WEIGHTS = {1: 700, 2: 180, 5: 100, 32: 18, 300: 2}


@dataclass(frozen=True)
class LoadOptions:
    """The rate and the intervals apply to each volume. A snapshot precedes each forced attach."""

    volume_count: int = 3
    requests_per_second: float = 400
    snapshot_interval_seconds: float = 3
    forced_attach_probability: float = 0.25
    flatten_probability: float = 0
    clone_probability: float = 0  # That a deleted snapshot is also read through a clone.
    gateways: tuple[str, ...] = ()  # Empty: all gateways of the cluster.
    has_other_load: bool = False  # If so, the cluster need not become idle or empty.


def choose_request(generator: random.Random) -> tuple[Command, range]:
    [command] = generator.choices(list(COMMAND_WEIGHTS), list(COMMAND_WEIGHTS.values()))
    if command == Command.FLUSH:
        return command, range(0)
    [count] = generator.choices(list(BLOCK_COUNT_WEIGHTS), list(BLOCK_COUNT_WEIGHTS.values()))
    is_hot = generator.random() < HOT_PROBABILITY
    first_block = generator.randrange(HOT_BLOCK_COUNT if is_hot else BLOCK_COUNT - count + 1)
    fields = get_block_fields(first_block, count)
    if generator.random() < UNALIGNED_PROBABILITY:
        fields = fields[generator.randrange(FIELDS_PER_BLOCK):]
        fields = fields[:len(fields) - generator.randrange(min(FIELDS_PER_BLOCK, len(fields)))]
    return command, fields


def send_burst(recorder: Recorder, generator: random.Random,
               request_count: int = BURST_REQUEST_COUNT) -> None:
    """Leaves requests in flight. Does not wait if `request_count` is at most QUEUE_DEPTH."""
    for _ in range(request_count):
        recorder.receive_replies(QUEUE_DEPTH - 1)
        recorder.send_request(*choose_request(generator))


def read_all_blocks(recorder: Recorder | None) -> bool:
    """Closes `recorder`, and returns whether every read was answered."""
    if recorder is None:
        return False
    for first_block in range(0, BLOCK_COUNT, READ_BACK_BLOCK_COUNT):
        recorder.send_request(Command.READ, get_block_fields(first_block, READ_BACK_BLOCK_COUNT))
    recorder.receive_replies()
    is_complete = recorder.is_open
    recorder.close()
    return is_complete


def read_export(uri: str, requests: list[Request]) -> bool:
    """Appends the reads to `requests`, and returns whether every one was answered."""
    try:
        return read_all_blocks(Recorder(NbdClient(uri), requests))
    except OSError:
        return False


class VolumeLoad:
    """Creates and attaches the volume. `start_thread` runs a function concurrently."""

    def __init__(self, cluster: Cluster, name: str, gateway: str, options: LoadOptions,
                 stop_event: threading.Event,
                 start_thread: Callable[[Callable[[], None]], None]) -> None:
        self.name = name
        self.history = VolumeHistory()
        self._cluster = cluster
        self._options = options
        self._stop_event = stop_event
        self._start_thread = start_thread
        self._retained_snapshots: list[Snapshot] = []
        self._external_snapshots: list[Snapshot] = []
        self._connect_locks = [threading.Lock()]
        cluster.run("volume", "create", name, "--size", BLOCK_COUNT * BLOCK_SIZE,
                    *([] if gateway == GROUP_NAME else ["--for-gateway", gateway]))
        self._uris = [cluster.attach(name, "--gateway", gateway)]

    def start(self, gateways: list[str]) -> None:
        self._start_thread(lambda: self._send_requests(0))
        self._start_thread(lambda: self._send_commands(gateways))

    def connect(self, attachment_index: int | None = None) -> Recorder | None:
        """Uses the newest attachment by default. Returns None if the connection fails."""
        index = len(self._uris) - 1 if attachment_index is None else attachment_index
        # Overlapping handshakes would leave it undefined which connection is the newer one.
        with self._connect_locks[index]:
            start_time = time.monotonic()
            try:
                client, refusal = NbdClient(self._uris[index]), None
            except ExportRefusedError as error:
                client, refusal = None, str(error)
            except OSError:
                return None
            connection = Connection(index, Interval(start_time, time.monotonic()), refusal)
            self.history.connections.append(connection)
        return Recorder(client, connection.requests) if client else None

    def force_attach(self, gateway: str) -> None:
        """The load on the old URI continues until it is refused. Calls must not overlap."""
        start_time = time.monotonic()
        uri = self._run_until_success("volume", "attach", self.name, "--force",
                                      "--gateway", gateway)
        self._add_attachment(uri, start_time)

    def flatten(self, gateway: str) -> None:
        """Rolls back to the current contents, so that it inherits them, and copies under load."""
        start_time = time.monotonic()
        snapshot = f"{self.name}@parent"
        self._run_until_success("volume", "detach", self.name)
        self._run_until_success("snapshot", "create", snapshot,
                                is_done=lambda: self._has_snapshot(snapshot))
        self._run_until_success("snapshot", "rollback", snapshot, "--yes")
        self._delete_snapshot(snapshot)
        uri = self._run_until_success("volume", "attach", self.name, "--gateway", gateway)
        self._add_attachment(uri, start_time)
        self._run_until_success("volume", "flatten", self.name)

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
            self._read_snapshot(snapshot, gateway)

    def _add_attachment(self, uri: str, revocation_start_time: float) -> None:
        self.history.forced_attaches.append(Interval(revocation_start_time, time.monotonic()))
        self._connect_locks.append(threading.Lock())
        self._uris.append(uri)
        index = len(self._uris) - 1
        self._start_thread(lambda: self._send_requests(index))

    def _send_requests(self, attachment_index: int) -> None:
        generator = random.Random(f"{self.name} {attachment_index}")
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
                self._read_snapshot(snapshot, generator.choice(gateways))
                if clone_generator.random() < self._options.clone_probability:
                    self._delete_cloned_snapshot(snapshot, clone_generator.choice(gateways))
                else:
                    self._delete_snapshot(snapshot.name)

    def _delete_cloned_snapshot(self, snapshot: Snapshot, gateway: str) -> None:
        """Reads the clone after the deletion. Those reads count as reads of `snapshot`."""
        clone = snapshot.name.replace("@", "-")
        self._run_until_success("volume", "clone", snapshot.name, clone,
                                is_done=lambda: self._has_volume(clone))
        self._delete_snapshot(snapshot.name)
        uri = self._run_until_success("volume", "attach", clone, "--force", "--gateway", gateway)
        wait_until(lambda: read_export(uri, snapshot.reads), f"{clone} is read")
        self._run_until_success("volume", "detach", clone)
        self._run_until_success("volume", "delete", clone, "--yes",
                                is_done=lambda: not self._has_volume(clone))

    def _has_volume(self, name: str) -> bool:
        return any(volume["name"] == name for volume in self._cluster.run_json("volume", "list"))

    def _delete_snapshot(self, name: str) -> None:
        self._run_until_success("snapshot", "delete", name, "--yes",
                                is_done=lambda: not self._has_snapshot(name))

    def _create_snapshot(self, name: str) -> None:
        start_time = time.monotonic()
        self._run_until_success("snapshot", "create", name,
                                is_done=lambda: self._has_snapshot(name))
        snapshot = Snapshot(name, Interval(start_time, time.monotonic()))
        self.history.snapshots.append(snapshot)
        self._retained_snapshots.append(snapshot)

    def _has_snapshot(self, name: str) -> bool:
        snapshots = self._cluster.run_json("snapshot", "list", self.name)
        return any(f"{self.name}@{snapshot['name']}" == name for snapshot in snapshots)

    def _read_snapshot(self, snapshot: Snapshot, gateway: str) -> None:
        uri = self._run_until_success("snapshot", "attach", snapshot.name, "--gateway", gateway)
        wait_until(lambda: read_export(uri, snapshot.reads), f"{snapshot.name} is read")
        self._run_until_success("snapshot", "detach", snapshot.name)

    def _run_until_success(self, *arguments: str,
                           is_done: Callable[[], bool] = lambda: False) -> str:
        """Returns stdout. `is_done` tells whether a command that failed has taken effect."""
        def run_command() -> list[str]:
            result = self._cluster.run(*arguments, "--timeout", COMMAND_TIMEOUT_SECONDS,
                                       expected_status=None)
            if result.returncode != 0:
                print(f"caldera {' '.join(arguments)}: {result.stderr.strip()}", flush=True)
            return [result.stdout.strip()] if result.returncode == 0 or is_done() else []

        return wait_until(run_command, f"caldera {' '.join(arguments)} succeeds")[0]
