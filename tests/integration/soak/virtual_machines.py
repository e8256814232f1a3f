"""Checks the load of VMs with two disks under overlapping faults.

Arguments: SEED SECONDS [MODE...]. Modes: group, relay, admin (drains, shards, rebalancing), disks,
crash, calm, fence (takeovers under load), bench (a background load), selftest (drops writes, which
the checker must report). It prints a VIOLATION line for each broken promise, and keeps the logs.
"""
import asyncio
import bisect
import collections
import contextlib
import http.client
import itertools
import json
import math
import multiprocessing
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path
from urllib.parse import urlsplit
from harness.api import ApiClient
from harness.cluster import BINARY, REPOSITORY_DIRECTORY, Cluster
from harness.firewall import drop_matching_packets
from harness.gateway_group import run_gateway_group
from promises.faults import get_leader_names
from soak.support import log_message

MODES = sys.argv[3:]
MIB = 1 << 20
get_time = time.monotonic
layout_random = random.Random(1)
SPLIT_BLOCKS = [*range(252, 260), *layout_random.sample(range(10240), 200)]
OFFSETS = sorted(
    {
        *range(0, 40 * MIB + 1, 4096),
        *(
            block * 4096 + offset
            for block in SPLIT_BLOCKS
            for offset in (512, layout_random.randrange(600, 3000), 3584)
        ),
    }
)
SIZES = [offset for offset in OFFSETS if offset % 4096 in (512, 3584) and offset > 6 * MIB]
counts = collections.Counter()
write_values = itertools.count(1)


def report_violation(*values):
    counts["violation"] += 1
    if counts["violation"] < 15:
        log_message("VIOLATION", *values)


def encode_cell(index, value):
    length = OFFSETS[index + 1] - OFFSETS[index]
    return (struct.pack("<II", index if value else 0, value) * (length // 8 + 1))[:length]


def decode_cells(first, end, data):
    values = []
    for index in range(first, end):
        offset = OFFSETS[index] - OFFSETS[first]
        value = struct.unpack_from("<I", data, offset + 4)[0]
        values.append(value if data.startswith(encode_cell(index, value), offset) else -1)
    return values


class Write:
    def __init__(self, value, first=0, end=0, start_time=-1, end_time=math.inf):
        self.value, self.first, self.end, self.start_time, self.end_time, self.outcome = (
            value,
            first,
            end,
            start_time,
            end_time,
            None,
        )

    def __repr__(self):
        return str(vars(self))


class Refused(Exception):
    pass


class Connection:
    async def open(self, uri, bitmap=None):
        self.uri = uri
        if isinstance(uri, tuple):
            self.reader, self.writer = await asyncio.open_unix_connection(uri[0])
            name = uri[1].encode()
        else:
            parts = urlsplit(uri)
            name = parts.path[1:].encode()
            self.reader, self.writer = await asyncio.open_connection(parts.hostname, parts.port)
        try:
            await self.reader.readexactly(18)
            self.writer.write(struct.pack(">I", 3))
            name = struct.pack(">I", len(name)) + name
            self.is_structured = random.random() < 0.7
            if self.is_structured:
                await self.send_option(8, b"")
                await self.send_option(10, name + struct.pack(">II", 1, 15) + b"base:allocation")
            await self.send_option(7, name + b"\0\0")
        except BaseException:
            self.writer.transport.abort()
            raise
        self.pending, self.cookies, self.is_closed = {}, itertools.count(1), False
        self.task = asyncio.create_task(self.receive_replies())
        return self

    async def send_option(self, option, data):
        self.writer.write(b"IHAVEOPT" + struct.pack(">II", option, len(data)) + data)
        while True:
            _, _, kind, length = struct.unpack(">QIII", await self.reader.readexactly(20))
            data = await self.reader.readexactly(length)
            if kind == 1:
                return
            if kind == 3 and data[:2] == b"\0\0":
                self.size = struct.unpack_from(">Q", data, 2)[0]
            if kind == 0x80000002:
                raise Refused(data)
            if kind >> 31:
                raise ConnectionError(data)

    async def receive_replies(self):
        read = self.reader.readexactly
        try:
            while True:
                magic = await read(4)
                if magic == b"\x67\x44\x66\x98":
                    error, cookie = struct.unpack(">IQ", await read(12))
                    future, command, length, parts = self.pending[cookie]
                    if command == 0 and not error:
                        parts.append(await read(length))
                else:
                    assert magic == b"\x66\x8e\x33\xef", magic
                    flags, kind, cookie, size = struct.unpack(">HHQI", await read(16))
                    data = await read(size)
                    future, command, length, parts = self.pending[cookie]
                    error = struct.unpack_from(">I", data)[0] if kind >> 15 else 0
                    parts.append(data[8:] if kind == 1 else data[4:])
                    if not flags & 1:
                        continue
                del self.pending[cookie]
                future.set_result((error, b"".join(parts)))
        except (OSError, EOFError):
            pass
        except Exception:
            report_violation("protocol", traceback.format_exc())
        self.close()

    def close(self):
        self.is_closed = True
        self.writer.transport.abort()
        self.task.cancel()
        for future, *_ in self.pending.values():
            future.set_result(("lost", b""))
        self.pending.clear()

    def disconnect(self):
        if not self.is_closed:
            self.writer.write(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))
        self.close()

    async def call(self, command, offset, length, data=b"", flags=0):
        if self.is_closed:
            return "lost", b""
        cookie, future = next(self.cookies), asyncio.Future()
        self.pending[cookie] = future, command, length, []
        self.writer.write(
            struct.pack(">IHHQQI", 0x25609513, flags, command, cookie, offset, length) + data
        )
        start_time = get_time()
        while not (await asyncio.wait([future], timeout=60))[0]:
            log_message("STALL", command, offset, length, int(get_time() - start_time))
        counts[
            f"{['read','write','','flush','trim','','zero','status'][command]} {future.result()[0]}"
        ] += 1
        return future.result()


async def connect(uri):
    for attempt in itertools.count(1):
        try:
            return await asyncio.wait_for(Connection().open(uri), 40)
        except (OSError, EOFError) as error:
            if attempt % 400 == 0 or isinstance(error, TimeoutError):
                log_message("STALL connect", repr(error))
            await asyncio.sleep(0.1)


async def read_image(uri):
    connection = await connect(uri)
    data = b""
    while len(data) < connection.size:
        error, part = await connection.call(
            0,
            len(data),
            min(connection.size - len(data), random.choice([131072, 999999, 32 * MIB])),
        )
        if error == "lost":
            connection = await connect(uri)
        else:
            assert not error, f"snapshot read error {error}"
        data += part
    connection.disconnect()
    return decode_cells(0, OFFSETS.index(len(data)), data)


class Disk:
    """`cells` holds the writes that each cell may contain.

    `observers` collect the writes that overlap a read in time.
    """

    def __init__(self, name, values):
        self.name, self.observers, self.snapshots, self.is_shared = name, {}, {}, False
        self.reset_values(values)
        self.previous_uri, self.takeover_times = None, {}

    def reset_values(self, values):
        self.cell_count = len(values)
        origins = {value: (Write(value, end_time=0),) for value in {0, *values}}
        self.cells = [origins[value] for value in values] + [origins[0]] * (
            len(OFFSETS) - len(values)
        )

    def begin_read(self, first, end):
        key = object()
        self.observers[key] = []
        return key, first, self.cells[first:end], self.observers[key]

    def check_read(self, kind, observation, values):
        key, first, cells, later = observation
        self.observers.pop(key, None)
        matches = []
        later = [w for w in later if w.first < first + len(cells) and first < w.end]
        for index, (value, candidates) in enumerate(zip(values, cells), first):
            if value is None:
                continue
            found = [w for w in candidates if w.value == value] + [
                w for w in later if w.value == value and w.first <= index < w.end
            ]
            found = [w for w in found if w.outcome != 1]
            if len(found) == 1:
                found[0].was_read = True
            matches.append(found)
            if not found:
                report_violation(
                    kind,
                    self.name,
                    "offset",
                    OFFSETS[index],
                    "value",
                    value,
                    "expected",
                    candidates,
                    "time",
                    get_time(),
                )
            elif len(found) == 1 and kind == "read":
                write = found[0]
                if (
                    len(self.cells[index]) > 1
                ):  # Writes that had been acknowledged before the read are ordered before `write`.
                    self.cells[index] = tuple(
                        w
                        for w in self.cells[index]
                        if w is write
                        or not (
                            w.end_time < write.start_time
                            or (w.outcome == 0 and w.end_time < self.read_start_time)
                        )
                    )
                if OFFSETS[index] % 4096 and index > first and len(matches[-2]) == 1:
                    other = matches[-2][0]
                    if other is not write and write.first < index < other.end:
                        report_violation("torn", self.name, OFFSETS[index], write, other)
        return matches

    async def send_request(self, connection, command, first, end):  # noqa: C901
        offset, length = OFFSETS[first], OFFSETS[end] - OFFSETS[first]
        if command in (0, 7):
            start_time, observation = get_time(), self.begin_read(first, end)
            error, data = await connection.call(
                command, offset, length, flags=random.choice([0, 8]) if command == 7 else 0
            )
            values = []
            if not error and command == 0:
                values = decode_cells(first, end, data)
            elif not error:
                values = [None] * (end - first)
                for size, flags in struct.iter_unpack(">II", data):
                    if flags & 2:
                        for index in range(
                            bisect.bisect_left(OFFSETS, offset),
                            min(end, bisect.bisect_left(OFFSETS, offset + size)),
                        ):
                            values[index - first] = 0
                    offset += size
            self.read_start_time = start_time
            self.check_read("read" if command == 0 else "status", observation, values)
        else:
            write = Write(next(write_values) if command == 1 else 0, first, end, get_time())
            for index in range(first, end):
                self.cells[index] += (write,)
            for later in self.observers.values():
                later.append(write)
            data = (
                b"".join(encode_cell(index, write.value) for index in range(first, end))
                if command == 1
                else b""
            )
            error = (
                0
                if "selftest" in MODES and random.random() < 0.001
                else (await connection.call(command, offset, length, data))[0]
            )
            write.outcome = error
            if error == 1:
                if hasattr(write, "was_read"):
                    report_violation("EPERM for an applied write", self.name, write)
                for index in range(first, end):
                    self.cells[index] = tuple(w for w in self.cells[index] if w is not write)
            if not error and write.start_time > self.takeover_times.get(connection.uri, math.inf):
                report_violation("fenced client wrote", self.name, write)
            if not error or not self.is_shared:
                write.end_time = get_time()
            if not error:
                for index in range(first, end):
                    self.cells[index] = tuple(
                        w for w in self.cells[index] if w.end_time >= write.start_time
                    )
        if connection.uri == self.previous_uri and (
            error == 1 or (error == 5 and command in (1, 4, 6) and "relay" in MODES)
        ):
            await asyncio.sleep(0.1)
        elif error not in (0, "lost"):
            report_violation("error", error, self.name, command, offset, length)
        return error

    def choose_cells(self, cell_count):
        first = random.choice(
            [random.randrange(cell_count), bisect.bisect(OFFSETS, MIB) + random.randint(-20, 20)]
        )
        length = random.randint(1, random.choices([1, 6, 40, 150, 1500], [60, 30, 7, 2.5, 0.3])[0])
        first = max(0, first - random.randrange(length))
        return first, min(cell_count, first + length)

    async def run_client(self, may_write, stopped):
        uri = self.uri
        while not stopped.is_set():
            min_size = OFFSETS[self.cell_count]
            try:
                connection = await connect(uri)
            except Refused:
                if uri == self.previous_uri:
                    return
                raise
            if connection.size < min_size:
                report_violation("size", self.name, connection.size, min_size)
            cell_count = OFFSETS.index(connection.size)

            async def run_queue():
                while not stopped.is_set() and not connection.is_closed:
                    command = random.choices(
                        [1, 4, 6, 0, 7],
                        [14 * may_write, may_write, may_write, 8, connection.is_structured],
                    )[0]
                    await self.send_request(connection, command, *self.choose_cells(cell_count))
                    if random.random() < 0.002:  # A sequential scan starts the read-ahead.
                        for first in range(0, 1200, 24):
                            await self.send_request(connection, 0, first, first + 24)
                    if random.random() < 0.001:
                        connection.close()
                    await asyncio.sleep(random.choice([0, 0.002, 0.03]))

            await asyncio.gather(
                *(run_queue() for _ in range(random.choice([1, 4, 16]) if may_write else 2))
            )
            connection.disconnect()

    async def verify_contents(self):
        for first in range(0, self.cell_count, 4000):
            error = "lost"
            while error == "lost":
                connection = await connect(self.uri)
                error = await self.send_request(
                    connection, 0, first, min(first + 4000, self.cell_count)
                )
                connection.disconnect()


class Machine:
    def __init__(self, cluster, name):
        self.cluster, self.names = cluster, (f"{name}-{index}" for index in itertools.count())
        self.clients = [ApiClient(cluster, node_name=f"metadata-{index}") for index in range(7)]
        self.changes = []

    def send_until_answered(self, method, path, body, key):
        start_time = get_time()
        while True:
            client = random.choice(self.clients)
            connection = client.create_connection()
            connection.timeout = random.choice([0.03, 0.3, 3, 10])
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(
                connection
            ):
                connection.request(
                    method,
                    "/v1/" + path,
                    body,
                    {"Authorization": f"Bearer {client.token}", "Idempotency-Key": key},
                )
                response = connection.getresponse()
                text = response.read().decode()
                if response.status != 503:
                    return response.status, text
            if get_time() > start_time + 90:
                log_message("STALL api", method, path)
                start_time = get_time()
            time.sleep(0.05)

    async def call(self, method, path, accepted=(), **parameters):
        change = method, path, json.dumps(parameters) if method != "GET" else None, uuid.uuid4().hex
        results = await asyncio.gather(
            *(
                asyncio.to_thread(self.send_until_answered, *change)
                for _ in range(1 if method == "GET" else random.randint(1, 2))
            )
        )
        status, text = results[0]
        counts["api"] += 1
        if len(set(results)) > 1:
            report_violation("idempotency", change, results)
        if method != "GET":
            self.changes.append((change, results[0]))
            if random.random() < 0.2:
                old_change, expected = random.choice(self.changes)
                if (
                    result := await asyncio.to_thread(self.send_until_answered, *old_change)
                ) != expected:
                    report_violation("replay", old_change, expected, result)
        if status == 409 and path.endswith("attach") and re.search("running|is down", text):
            await asyncio.sleep(0.5)
            return await self.call(method, path, **parameters)
        assert status in (200, 204, *accepted), (change, status, text)
        return json.loads(text or "null")

    async def read_snapshot(self, disk, name):
        path = f"volumes/{disk.name}/snapshots/{name}"
        values = await read_image((await self.call("POST", path + "/attach"))["uri"])
        await self.call("POST", path + "/detach")
        return values

    async def take_snapshot(self, disk):
        disks, name = random.choice([[disk], self.disks, self.disks]), next(self.names)
        observations = [disk.begin_read(0, disk.cell_count) for disk in disks]
        await self.call(
            "POST", "snapshots", name=name, volumes=[disk.name for disk in disks], atomic=True
        )
        matches = []
        for disk, observation in zip(disks, observations):
            del disk.observers[observation[0]]
        for disk, observation in zip(disks, observations):
            values = disk.snapshots[name] = await self.read_snapshot(disk, name)
            counts["snapshot"] += 1
            if len(values) != disk.cell_count:
                report_violation("snapshot size", disk.name, name)
            matches.append(disk.check_read("snapshot " + name, observation, values))
        instant = max(
            min(w.start_time for w in found) for cells in matches for found in cells if found
        )
        for disk, observation, cells in zip(disks, observations, matches):
            for write in observation[3]:
                if (
                    write.outcome == 0
                    and write.end_time < instant
                    and any(
                        found and all(w.end_time < write.start_time for w in found)
                        for found in cells[write.first:write.end]
                    )
                ):
                    report_violation("snapshot is not one instant", disk.name, name, write, instant)
            while len(disk.snapshots) > 3:
                deleted = random.choice(list(disk.snapshots))
                del disk.snapshots[deleted]
                await self.call("DELETE", f"volumes/{disk.name}/snapshots/{deleted}")

    async def verify_snapshot(self, disk):
        if not disk.snapshots:
            return
        base, name = random.choices(list(disk.snapshots), k=2)
        if await self.read_snapshot(disk, name) != disk.snapshots[name]:
            report_violation("snapshot changed", disk.name, name)
        items = (
            await self.call(
                "GET", f"volumes/{disk.name}/snapshots/{name}/diff?base={disk.name}@{base}"
            )
        )["items"]
        changed = {
            index: item["zero"]
            for item in items
            for index in range(
                bisect.bisect_left(OFFSETS, item["offset"]),
                bisect.bisect_left(OFFSETS, item["offset"] + item["length"]),
            )
        }
        for index, (value, old_value) in enumerate(
            zip(disk.snapshots[name], itertools.chain(disk.snapshots[base], itertools.repeat(0)))
        ):
            if (value != old_value and index not in changed) or (value and changed.get(index)):
                report_violation("diff", disk.name, base, name, OFFSETS[index])
        counts["diff"] += 1

    async def resize_volume(self, disk):
        size = random.choice([size for size in SIZES if size >= OFFSETS[disk.cell_count]][:30])
        await self.call("POST", f"volumes/{disk.name}/resize", size_bytes=size)
        disk.cell_count = OFFSETS.index(size)
        counts["resize"] += 1

    async def swap_names(self, _disk):
        first, second = self.disks
        for disk, name in (first, next(self.names)), (second, first.name), (first, second.name):
            await self.call("POST", f"volumes/{disk.name}/rename", name=name)
            disk.name = name

    async def change_settings(self, disk):
        choice = random.randrange(4)
        if choice == 0:
            await self.call("POST", f"volumes/{disk.name}/flatten")
        elif choice == 1 or "group" not in MODES:
            await self.call("PUT", f"volumes/{disk.name}/limits", iops=random.choice([0, 0, 500]))
        else:
            await self.call(
                "POST",
                f"volumes/{disk.name}/move",
                (409, 410),
                gateway=f"gateway-{random.randrange(3)}",
            )

    async def replace_volume(self, disk):
        name = random.choice(list(disk.snapshots))
        path = f"volumes/{disk.name}/snapshots/{name}"
        choice = random.randrange(5)
        if choice == 0:
            await self.call("POST", f"volumes/{disk.name}/trash")
            entry = next(
                item
                for item in (await self.call("GET", "trash"))["items"]
                if item["volume"] == disk.name
            )
            disk.name = next(self.names)
            await self.call("POST", f"trash/{entry['name']}/restore", name=disk.name)
            counts["trash"] += 1
            return
        disk.reset_values(disk.snapshots[name])
        if choice < 3:
            await self.call("POST", path + "/rollback")
            counts["rollback"] += 1
            return
        old_name, disk.name, disk.snapshots = disk.name, next(self.names), {}
        counts["clone"] += 1
        await self.call(
            "POST", path + "/clone", name=disk.name, for_gateway=f"gateway-{random.randrange(3)}"
        )
        await self.call("DELETE", f"volumes/{old_name}")

    async def run(self, deadline):
        self.disks = [
            Disk(next(self.names), [0] * OFFSETS.index(random.choice(SIZES[:60]))) for _ in range(2)
        ]
        for index, disk in enumerate(self.disks):
            await self.call(
                "POST",
                "volumes",
                name=disk.name,
                size_bytes=OFFSETS[disk.cell_count],
                for_gateway=f"gateway-{index}",
            )
        while get_time() < deadline:
            stopped = asyncio.Event()
            for disk in self.disks:
                disk.is_shared = random.random() < 0.2
                disk.uri = (
                    await self.call(
                        "POST", f"volumes/{disk.name}/attach", shared=disk.is_shared, force=True
                    )
                )["uri"]
                if "relay" in MODES:
                    text = (
                        await asyncio.to_thread(
                            subprocess.run,
                            [BINARY, "relay", "add", "--format=qemu"],
                            input=disk.uri,
                            text=True,
                            capture_output=True,
                            check=True,
                        )
                    ).stdout
                    disk.uri = (
                        re.search(r"server.path=([^,']+)", text)[1],
                        re.search(r"export=([^,' ]+)", text)[1],
                    )
                await disk.verify_contents()
            clients = asyncio.gather(
                *(
                    disk.run_client(may_write, stopped)
                    for disk in self.disks
                    for may_write in (True, disk.is_shared)
                )
            )
            for _ in range(random.randint(1, 2) if "fence" in MODES else random.randint(2, 8)):
                await asyncio.sleep(random.uniform(0, 1.5))
                await random.choice(
                    [self.take_snapshot] * 3
                    + [self.verify_snapshot, self.resize_volume, self.swap_names]
                    + [self.change_settings] * 2
                )(random.choice(self.disks))
            if "fence" in MODES:
                disk = random.choice(self.disks)
                disk.previous_uri = disk.uri
                is_forced = disk.is_shared or random.random() < 0.5
                gateway = (
                    {"gateway": f"gateway-{random.randrange(3)}"}
                    if is_forced and "group" not in MODES
                    else {}
                )
                path = f"volumes/{disk.name}"
                attachment = await self.call("POST", f"{path}/attach", force=is_forced, **gateway)
                if not is_forced:
                    await self.call("POST", f"{path}/handover", client=attachment["client"])
                disk.uri = attachment["uri"]
                counts[f"takeover forced={is_forced}"] += 1
                disk.takeover_times[disk.previous_uri] = get_time()
                clients = asyncio.gather(
                    clients, disk.run_client(True, stopped), disk.run_client(False, stopped)
                )
                await self.take_snapshot(disk)
                await asyncio.sleep(random.uniform(0, 1))
            stopped.set()
            await clients
            for disk in self.disks:
                disk.previous_uri = None
            for disk in self.disks:
                await disk.verify_contents()
                connection = await connect(disk.uri)
                is_detached = random.random() < 0.7
                await self.call(
                    "POST",
                    f"volumes/{disk.name}/" + ("detach" if is_detached else "attach"),
                    force=True,
                )
                command = random.choice([0, 1, 4])
                if (await connection.call(command, 0, 4096, b"x" * 4096 * (command == 1)))[0] == 0:
                    report_violation("fenced request succeeded", disk.name, command)
                connection.disconnect()
                if is_detached and disk.snapshots:
                    await self.replace_volume(disk)


def run_machine(cluster, index, deadline, results):
    global write_values
    random.seed(f"{sys.argv[1]}-{index}")
    write_values = itertools.count(1 + (index << 28))
    for generation in range(5):
        try:
            asyncio.run(Machine(cluster, f"vm{index}.{generation}").run(deadline))
            break
        except Exception:
            report_violation("exception", traceback.format_exc()[-900:])
    results.put(counts)


class Injector:
    def __init__(self, cluster):
        self.cluster, self.nodes, self.busy_names, self.lock = (
            cluster,
            cluster.get_nodes(),
            set(),
            threading.Lock(),
        )

    def format_hosts(self, names):
        return "{ " + ", ".join(self.nodes[name]["host"] for name in names) + " }"

    def inject_fault(self):
        cluster = self.cluster
        role = random.choice(
            ["gateway", "gateway", "storage", "storage", "metadata", "leader", "leader", "worker"]
        )
        names = (
            get_leader_names(cluster)
            if role == "leader"
            else [name for name in self.nodes if name.startswith(role)]
        )
        names = random.sample(
            names,
            min(
                len(names),
                random.choice(
                    {"storage": [1, 2, 3, 3, 5, 11], "metadata": [1, 2, 3, 4]}.get(role, [1, 1, 2])
                ),
            ),
        )
        kind = random.choice(
            [
                "kill",
                "terminate",
                "pause",
                "stutter",
                "send",
                "receive",
                "links",
                "loss",
                "mtu",
                "reset",
            ]
        )
        if "crash" in MODES and random.random() < 0.08:
            kind, names = "kill", list(self.nodes)
        with self.lock:
            names = [name for name in names if name not in self.busy_names]
            self.busy_names.update(names)
        if not names:
            return time.sleep(0.2)
        seconds = random.choice([0.1, 0.3, 0.9, 1.2, 2, 4, 8, 12 if "relay" in MODES else 1])
        end_time = get_time() + seconds
        log_message("fault", kind, names, seconds)
        hosts, other_role = self.format_hosts(names), random.choice(
            ["", "", "storage", "metadata", "gateway"]
        )
        others = self.format_hosts(
            random.sample(list(self.nodes), 10)
            if kind == "links"
            else [name for name in self.nodes if name.startswith(other_role)]
        )
        if kind in ("kill", "terminate"):
            cluster.kill_nodes(*names, signal_number=9 if kind == "kill" else 15)
            time.sleep(seconds)
            threads = [threading.Thread(target=cluster.start_nodes, args=[name]) for name in names]
            [thread.start() for thread in threads]
            [thread.join() for thread in threads]
        elif kind in ("pause", "stutter"):
            pids = [node["pid"] for name, node in cluster.get_nodes().items() if name in names]
            while get_time() < end_time:
                [os.kill(pid, signal.SIGSTOP) for pid in pids]
                time.sleep(seconds if kind == "pause" else random.uniform(0, 1.1))
                [os.kill(pid, signal.SIGCONT) for pid in pids]
                time.sleep(random.uniform(0, 0.05))
        elif kind == "reset":
            while get_time() < end_time:
                subprocess.run(
                    [
                        "ss",
                        "-K",
                        "-t",
                        "state",
                        "established",
                        "src",
                        self.nodes[random.choice(names)]["host"],
                    ],
                    capture_output=True,
                )
                time.sleep(random.uniform(0, 0.4))
        else:
            source, destination = (
                (hosts, others)
                if kind == "send" or (kind != "receive" and random.random() < 0.5)
                else (others, hosts)
            )
            with drop_matching_packets(
                f"ip saddr {source} ip daddr {destination} "
                + {"loss": "numgen random mod 100 < 20", "mtu": "meta length > 1500"}.get(kind, "")
            ):
                time.sleep(seconds)
        with self.lock:
            self.busy_names.difference_update(names)
        time.sleep(random.uniform(0, 5))

    def change_cluster(self):
        node = f"storage-{random.randrange(14)}"
        for command in random.choice(
            [
                [["node", "drain", node], ["node", "cancel-drain", node]],
                [["rebalance", "start"]],
                [["metadata", "add-shards", "--total", random.randint(3, 5)]],
                [["maintenance", "start", node], ["maintenance", "end", node]],
                *[
                    [
                        ["metadata", "drain", f"metadata-{random.randrange(9)}"],
                        ["metadata", "rebalance"],
                    ]
                ]
                * 2,
            ]
        ):
            result = self.cluster.run(*command, "--timeout", 20, expected_status=None)
            log_message("admin", command, result.returncode, result.stderr[:100].strip())
            time.sleep(random.uniform(0, 6))

    def erase_disks(self):
        with self.lock:  # Always the same three hosts, so that no stripe loses a fourth fragment.
            names = [
                name
                for name in random.sample(
                    ["storage-0", "storage-1", "storage-2"], random.randint(1, 3)
                )
                if name not in self.busy_names
            ]
            self.busy_names.update(names)
        log_message("fault erase", names)
        self.cluster.kill_nodes(*names)
        for name in names:
            self.cluster.set_config_value(name, "accept_data_loss", "no")
            shutil.rmtree(self.nodes[name]["data_dir"], ignore_errors=True)
        self.cluster.start_nodes(*names)
        with self.lock:
            self.busy_names.difference_update(names)
        time.sleep(random.uniform(5, 30))


def repeat_until(function, deadline):
    while get_time() < deadline:
        try:
            function()
        except Exception:
            log_message("INJECTOR", traceback.format_exc()[-700:])
            time.sleep(1)


def main():
    random.seed(sys.argv[1])
    cluster = Cluster(
        Path(
            tempfile.mkdtemp(
                prefix=f"load{sys.argv[1]}-",
                dir=os.environ.get("CALDERA_TEST_DIRECTORY", REPOSITORY_DIRECTORY / "build"),
            )
        )
    )
    os.environ["CALDERA_RELAY_DIRECTORY"] = str(cluster.directory / "relays")
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [path.unlink() for path in cluster.directory.glob("*/disk")])
        stack.callback(cluster.stop_all)
        stack.callback(
            lambda: [
                cluster.run("relay", "remove", path.stem, "--force", expected_status=None)
                for path in cluster.directory.glob("relays/*.json")
            ]
        )
        cluster.start_all(
            gateways=3,
            gateway_threads=2,
            disk_size="112M",
            write_buffer=random.choice(["16M", "32M"]),
            metadata_nodes=9 if "admin" in MODES else 7,
        )
        if "group" in MODES:
            stack.enter_context(run_gateway_group(cluster))
        if "bench" in MODES:
            uris = [
                cluster.create_attached_volume(f"bench-{index}", "8M", "--gateway", "gateway-0")
                for index in range(6)
            ]
            stack.callback(
                subprocess.Popen(
                    [
                        BINARY,
                        "bench",
                        *uris,
                        "--yes",
                        "--writes",
                        ".5",
                        "--sizes",
                        "4K:90,64K:9,1M:1",
                        "--queue-depth",
                        "32",
                        "--threads",
                        "1",
                        "--duration",
                        sys.argv[2],
                        "--reconnect",
                        "120",
                        "--read-back",
                    ]
                ).kill
            )
        deadline, context = get_time() + int(sys.argv[2]), multiprocessing.get_context("spawn")
        results = context.Queue()
        machines = [
            context.Process(
                target=run_machine, args=(cluster, index, deadline, results), daemon=True
            )
            for index in range(3)
        ]
        [machine.start() for machine in machines]
        injector = Injector(cluster)
        time.sleep(3)
        log_message("directory", cluster.directory)
        functions = (
            [injector.inject_fault] * (0 if "calm" in MODES else 2)
            + [injector.change_cluster] * ("admin" in MODES)
            + [injector.erase_disks] * ("disks" in MODES)
        )
        threads = [
            threading.Thread(target=repeat_until, args=(function, deadline))
            for function in functions
        ]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        log_message("faults ended")
        try:
            log_message(
                "RESULT",
                dict(
                    sorted(
                        sum(
                            (
                                results.get(timeout=max(0, deadline - get_time()) + 150)
                                for _ in machines
                            ),
                            collections.Counter(),
                        ).items()
                    )
                ),
            )
        finally:
            log_message(
                "RESULT stopped",
                cluster.get_stopped_node_names(),
                cluster.get_crash_reports(),
                cluster.get_status()["problems"],
            )
        try:
            cluster.wait_until_healthy()
            cluster.wait_until_consistent()
            log_message("RESULT healthy and consistent")
        except BaseException:
            log_message(
                "RESULT",
                cluster.run("status").stdout,
                cluster.run("check", "--deep", expected_status=None).stdout,
            )


if __name__ == "__main__":
    main()
