"""NBD and API clients that record into a History, and the load that they run."""

import concurrent.futures
import contextlib
import http.client
import itertools
import json
import random
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from typing import Any

import nbd

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import GIB, MIB, Cluster
from harness.request_history import (CELLS, WINDOW_CELL_COUNT, WINDOW_CENTERS, WINDOW_RADIUS,
                                     ZERO_VALUE, Difference, History, Request, Snapshot, Timeline,
                                     count_cells, decode_cells, encode_cell)
from harness.waiting import TIMEOUT_SECONDS, wait_until

QUEUE_DEPTH = 8
SHARED_PROBABILITY = 0.3
RECONNECTION_PROBABILITY = 0.005
MAX_SNAPSHOT_COUNT = 4
VOLUME_SIZES = [center + offset for center in WINDOW_CENTERS for offset in (0, 512, WINDOW_RADIUS)]

write_values = itertools.count(1)


class RecordingApi:
    """Sends each change with an idempotency key to two nodes at once, and again much later."""

    def __init__(self, cluster: Cluster, history: History) -> None:
        self.clients = [ApiClient(cluster, node_name=name)
                        for name in cluster.get_node_names("metadata")]
        self.history = history
        self.changes: list[tuple[str, str, str, str]] = []

    def send_until_answered(self, method: str, path: str, body: str, key: str) -> tuple[int, str]:
        def send_request() -> tuple[int, str] | None:
            client = random.choice(self.clients)
            headers = {"Authorization": f"Bearer {client.token}", "Idempotency-Key": key}
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = client.send_request(method, path, body, headers)
                # During finalize-upgrade, a shard may lack the format of the cluster group.
                if response.status != 503 and "needs format version" not in response.text:
                    return response.status, response.text
            return None

        response = wait_until(send_request, f"{method} {path} is answered")
        self.history.responses.setdefault(key, []).append(response)
        return response

    def get(self, path: str) -> Any:
        status, text = self.send_until_answered("GET", f"/v1/{path}", "", uuid.uuid4().hex)
        assert status == 200, f"GET {path}: {status} {text}"
        return json.loads(text)

    def change(self, method: str, path: str, **parameters: object) -> Any:
        change = method, f"/v1/{path}", json.dumps(parameters), uuid.uuid4().hex
        with concurrent.futures.ThreadPoolExecutor() as executor:
            duplicate = executor.submit(self.send_until_answered, *change)
            status, text = self.send_until_answered(*change)
            duplicate.result()
        if status == 409 and "no gateway is running" in text:
            time.sleep(0.5)
            return self.change(method, path, **parameters)
        assert status in (200, 204), f"{change}: {status} {text}"
        self.changes.append(change)
        self.send_until_answered(*random.choice(self.changes))
        return json.loads(text or "null")


def connect_client(uri: str) -> Client:
    def try_connect() -> Client | None:
        try:
            return Client(uri)
        except nbd.Error as error:
            assert "policy" not in str(error), f"a current URI was refused: {error}"
            return None

    return wait_until(try_connect, "a gateway accepts the connection")


class RecordingClient:
    """Reconnects after a lost connection, and resends nothing."""

    def __init__(self, uri: str, requests: list[Request]) -> None:
        self.uri = uri
        self.requests = requests
        self.client = connect_client(uri)
        self.pending: dict[int, tuple[Request, bytearray]] = {}
        self.is_fenced = False

    def send_request(self, kind: str, cells: range) -> Request:
        request = Request(kind, cells, time.monotonic(), is_fenced=self.is_fenced,
                          value=next(write_values) if kind == "write" else ZERO_VALUE)
        self.requests.append(request)
        data = bytearray()
        try:
            self.pending[self.begin_command(request, data)] = request, data
        except nbd.Error:
            self.reconnect()
            request.end_time = time.monotonic()
        return request

    def begin_command(self, request: Request, data: bytearray) -> int:
        handle, cells = self.client.handle, request.cells
        offset, end = CELLS[cells.start].start, CELLS[cells[-1]].stop
        if request.kind == "write":
            payload = b"".join(encode_cell(index, request.value) for index in cells)
            return handle.aio_pwrite(payload, offset)
        if request.kind == "zero":
            if cells.start % WINDOW_CELL_COUNT == 0:  # It extends into the gap before its window.
                offset = max(0, offset - random.randrange(3 * GIB))
            return random.choice([handle.aio_trim, handle.aio_zero])(end - offset, offset)
        if request.kind == "read":
            data.extend(bytes(end - offset))
            return handle.aio_pread(data, offset)

        def add_extents(_context: str, position: int, entries: list[int], _error: object) -> None:
            for length, flags in zip(entries[::2], entries[1::2]):
                if flags & nbd.STATE_ZERO:
                    indexes = range(count_cells(position), count_cells(position + length))
                    request.values |= {index: ZERO_VALUE for index in indexes if index in cells}
                position += length

        return handle.aio_block_status(end - offset, offset, add_extents)

    def collect_replies(self) -> None:
        handle = self.client.handle
        for cookie, (request, data) in list(self.pending.items()):
            try:
                if not handle.aio_command_completed(cookie):
                    assert time.monotonic() < request.start_time + TIMEOUT_SECONDS, request
                    continue
                request.outcome = "ok"
            except nbd.Error as error:
                if handle.aio_is_dead() or handle.aio_is_closed():
                    raise
                request.outcome = error.errno
            request.end_time = time.monotonic()
            if request.kind == "read" and request.outcome == "ok":
                request.values = decode_cells(request.cells, data)
            del self.pending[cookie]

    def wait_for_replies(self, max_pending_count: int = 0) -> None:
        while len(self.pending) > max_pending_count:
            try:
                self.client.handle.poll(100)
                self.collect_replies()
            except nbd.Error:
                self.reconnect()

    def reconnect(self) -> None:
        """Closes the socket without NBD_CMD_DISC, as a crash of the client does."""
        del self.client
        for request, _ in self.pending.values():
            request.end_time, request.values = time.monotonic(), {}
        self.pending.clear()
        if not self.is_fenced:
            self.client = connect_client(self.uri)

    def read_windows(self) -> dict[int, int]:
        values: dict[int, int] = {}
        cell_count = count_cells(self.client.size)
        for first in range(0, cell_count, WINDOW_CELL_COUNT):
            while first not in values:
                request = self.send_request(
                    "read", range(first, min(first + WINDOW_CELL_COUNT, cell_count)))
                self.wait_for_replies()
                assert request.outcome in ("ok", "lost"), request
                values |= request.values
        return values

    def choose_cells(self) -> range:
        """Prefers the split blocks of the last window, so that requests overlap."""
        cell_count = count_cells(self.client.size)
        window = random.choice([cell_count - 1, random.randrange(cell_count)]) // WINDOW_CELL_COUNT
        radius = random.choices([10, 40, WINDOW_CELL_COUNT], [12, 3, 1])[0]
        offsets = [min(max(WINDOW_CELL_COUNT // 2 + random.randint(-radius, radius), 0),
                       WINDOW_CELL_COUNT - 1) for _ in range(2)]
        first, last = sorted(min(window * WINDOW_CELL_COUNT + offset, cell_count - 1)
                             for offset in offsets)
        return range(first, last + 1)

    def run_requests(self, may_write: bool, stopped: threading.Event) -> None:
        while not stopped.wait(0.002):
            weights = [12 * may_write, may_write, 6, 1]
            self.send_request(random.choices(["write", "zero", "read", "status"], weights)[0],
                              self.choose_cells())
            if random.random() < RECONNECTION_PROBABILITY:
                self.reconnect()
            self.wait_for_replies(random.randrange(QUEUE_DEPTH))
        self.wait_for_replies()


class VolumeLoad:
    """Loads a volume on two connections while it manages it, and continues on its clones."""

    def __init__(self, api: RecordingApi, name: str, gateways: list[str]) -> None:
        """`gateways` are the destinations of moves, and are empty without a gateway group."""
        self.api = api
        self.history = api.history
        self.gateways = gateways
        self.names = (f"{name}-{index}" for index in itertools.count())
        self.name = next(self.names)
        self.size_bytes = random.choice(VOLUME_SIZES[:12])
        self.snapshots: list[Snapshot] = []
        api.change("POST", "volumes", name=self.name, size_bytes=self.size_bytes)
        self.start_timeline({})

    def start_timeline(self, initial_values: dict[int, int]) -> None:
        self.timeline = Timeline(self.name, initial_values)
        self.history.timelines.append(self.timeline)

    def change_volume(self, action: str, method: str = "POST", **parameters: object) -> Any:
        return self.api.change(method, f"volumes/{self.name}/{action}", **parameters)

    def open_volume(self, uri: str) -> RecordingClient:
        client = RecordingClient(uri, self.timeline.requests)
        self.history.sizes.append((self.name, client.client.size, self.size_bytes))
        return client

    @contextlib.contextmanager
    def run_clients(self, uri: str, is_shared: bool) -> Iterator[None]:
        stopped = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            try:
                futures = [executor.submit(self.open_volume(uri).run_requests, may_write, stopped)
                           for may_write in (True, is_shared)]
                yield
            finally:
                stopped.set()
        for future in futures:
            future.result()

    def run_attachment(self) -> None:
        is_shared = random.random() < SHARED_PROBABILITY
        self.timeline.has_shared_attachment |= is_shared
        uri = self.change_volume("attach", shared=is_shared)["uri"]
        client = self.open_volume(uri)
        client.read_windows()
        with self.run_clients(uri, is_shared):
            operations: list[Callable[[], object]] = [
                self.take_snapshot, self.grow_volume, self.change_limits, self.move_volume,
                self.verify_snapshot, lambda: self.change_volume("flatten")]
            for operation in [self.take_snapshot, *random.sample(operations, 3)]:
                time.sleep(random.uniform(0, 0.4))
                operation()
        client = self.open_volume(uri)
        client.read_windows()
        self.change_volume("detach", force=True)
        client.is_fenced = True
        client.send_request(random.choice(["write", "read"]), client.choose_cells())
        client.wait_for_replies()

    def take_snapshot(self) -> None:
        """The snapshot counts as a read of all cells during its request."""
        name, start_time = next(self.names), time.monotonic()
        self.change_volume("snapshots", name=name)
        request = Request("snapshot", range(count_cells(self.size_bytes)), start_time,
                          time.monotonic(), "ok")
        snapshot = Snapshot(f"{self.name}@{name}", self.size_bytes)
        request.values = self.read_snapshot(snapshot)
        self.timeline.requests.append(request)
        self.history.snapshots.append(snapshot)
        self.snapshots.append(snapshot)
        if len(self.snapshots) > MAX_SNAPSHOT_COUNT:
            deleted = self.snapshots.pop(random.randrange(MAX_SNAPSHOT_COUNT))
            self.api.change("DELETE", format_path(deleted))

    def read_snapshot(self, snapshot: Snapshot) -> dict[int, int]:
        uri = self.api.change("POST", f"{format_path(snapshot)}/attach")["uri"]
        client = RecordingClient(uri, [])
        self.history.sizes.append((snapshot.name, client.client.size, snapshot.size_bytes))
        snapshot.readings.append(client.read_windows())
        self.api.change("POST", f"{format_path(snapshot)}/detach")
        return snapshot.readings[-1]

    def verify_snapshot(self) -> None:
        base, target = random.choices(self.snapshots, k=2)
        self.read_snapshot(target)
        items = self.api.get(f"{format_path(target)}/diff?base={base.name}")["items"]
        self.history.differences.append(Difference(base, target, [
            range(item["offset"], item["offset"] + item["length"]) for item in items]))

    def grow_volume(self) -> None:
        self.size_bytes = random.choice(
            [size_bytes for size_bytes in VOLUME_SIZES if size_bytes >= self.size_bytes][:8])
        self.change_volume("resize", size_bytes=self.size_bytes)

    def change_limits(self) -> None:
        self.change_volume("limits", "PUT", bytes_per_second=random.choice([0, 0, 16 * MIB]))

    def move_volume(self) -> None:
        """Status 409 means that the destination is down."""
        if self.gateways:
            body = json.dumps({"gateway": random.choice(self.gateways)})
            status, text = self.api.send_until_answered("POST", f"/v1/volumes/{self.name}/move",
                                                        body, uuid.uuid4().hex)
            assert status in (204, 409, 410), f"move of {self.name}: {status} {text}"

    def continue_from_snapshot(self) -> None:
        """Rolls the snapshot's volume back or clones it, and deletes volumes without snapshots."""
        snapshot, previous_name = random.choice(self.snapshots), self.name
        if random.random() < 0.5:
            self.name = snapshot.name.partition("@")[0]
            self.api.change("POST", f"{format_path(snapshot)}/rollback")
        else:
            self.name = next(self.names)
            gateway = {"for_gateway": random.choice(self.gateways)} if self.gateways else {}
            self.api.change("POST", f"{format_path(snapshot)}/clone", name=self.name, **gateway)
        self.size_bytes = snapshot.size_bytes
        self.start_timeline(snapshot.readings[0])
        if self.name != previous_name and random.random() < 0.7:
            self.api.change("DELETE", f"volumes/{previous_name}")
            self.snapshots = [kept for kept in self.snapshots
                              if not kept.name.startswith(f"{previous_name}@")]

    def run_until(self, stopped: threading.Event) -> None:
        while not stopped.is_set():
            self.run_attachment()
            self.verify_snapshot()
            if random.random() < 0.6:
                self.continue_from_snapshot()


def format_path(snapshot: Snapshot) -> str:
    return "volumes/" + snapshot.name.replace("@", "/snapshots/")


@contextlib.contextmanager
def record_load(cluster: Cluster, volume_count: int, gateways: list[str]) -> Iterator[History]:
    """The history is complete after the `with` statement."""
    history, stopped = History(), threading.Event()
    api = RecordingApi(cluster, history)
    loads = [VolumeLoad(api, f"load{index}", gateways) for index in range(volume_count)]
    with concurrent.futures.ThreadPoolExecutor(volume_count) as executor:
        futures = [executor.submit(load.run_until, stopped) for load in loads]
        try:
            yield history
        finally:
            stopped.set()
    for future in futures:
        future.result()
