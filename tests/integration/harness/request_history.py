"""The record of NBD and API requests on sparse volumes of up to 1 PiB, and its checker.

Requests cover consecutive cells. A cell is a block or a part of one, in a window around an offset
at which a map range or an integer type ends. Its contents name the cell and the write.
"""

import bisect
import collections
import itertools
import math
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field

from harness.client import BLOCK_SIZE
from harness.cluster import GIB, KIB, TIB

WINDOW_RADIUS = 640 * KIB  # A window exceeds the gateway's slice of 1 MiB.
WINDOW_CENTERS = [WINDOW_RADIUS, 4 * GIB, 64 * GIB, 128 * GIB, TIB, 8 * TIB, 16 * TIB,
                  1024 * TIB - WINDOW_RADIUS]
CELL_PATTERN = struct.Struct("<II")
ZERO_VALUE = 0
CORRUPT_VALUE = -1


def list_window_cells(center: int) -> list[range]:
    """The four blocks at `center` are split, also within a sector."""
    offsets = set(range(center - WINDOW_RADIUS, center + WINDOW_RADIUS + 1, BLOCK_SIZE))
    offsets |= {center + block * BLOCK_SIZE + offset
                for block in range(-2, 2) for offset in (512, 1000, 3584)}
    return list(itertools.starmap(range, itertools.pairwise(sorted(offsets))))


CELLS = [cell for center in WINDOW_CENTERS for cell in list_window_cells(center)]
WINDOW_CELL_COUNT = len(CELLS) // len(WINDOW_CENTERS)


def count_cells(size_bytes: int) -> int:
    return bisect.bisect_right(CELLS, size_bytes, key=lambda cell: cell.stop)


def encode_cell(index: int, value: int) -> bytes:
    pattern = CELL_PATTERN.pack(index if value else 0, value)
    return pattern * (len(CELLS[index]) // CELL_PATTERN.size)


def decode_cells(cells: range, data: bytes) -> dict[int, int]:
    values = {}
    for index in cells:
        offset = CELLS[index].start - CELLS[cells.start].start
        _, value = CELL_PATTERN.unpack_from(data, offset)
        is_intact = data.startswith(encode_cell(index, value), offset)
        values[index] = value if is_intact else CORRUPT_VALUE
    return values


@dataclass
class Request:
    kind: str  # "write", "zero", "read", "status" or "snapshot".
    cells: range
    start_time: float
    end_time: float = math.inf
    outcome: str = "lost"  # "ok", the name of an errno, or "lost" with its connection.
    value: int = ZERO_VALUE  # Unique for each write.
    is_fenced: bool = False  # Sent after its URI was revoked.
    values: dict[int, int] = field(default_factory=dict, repr=False)  # What it returned, by cell.


@dataclass
class Timeline:
    """The requests on a volume from its creation or rollback."""

    name: str
    initial_values: dict[int, int] = field(default_factory=dict)
    requests: list[Request] = field(default_factory=list)
    has_shared_attachment: bool = False


@dataclass
class Snapshot:
    name: str
    size_bytes: int
    readings: list[dict[int, int]] = field(default_factory=list)


@dataclass
class Difference:
    base: Snapshot
    target: Snapshot
    changed_ranges: list[range]


@dataclass
class History:
    timelines: list[Timeline] = field(default_factory=list)
    snapshots: list[Snapshot] = field(default_factory=list)
    differences: list[Difference] = field(default_factory=list)
    # The name, the size that a connection reported, and the expected one.
    sizes: list[tuple[str, int, int]] = field(default_factory=list)
    # The statuses and bodies below 500, by idempotency key.
    responses: dict[str, list[tuple[int, str]]] = field(default_factory=dict)


@dataclass
class Zone:
    """A value was stored before `first_end_time`, and was still stored after `last_start_time`."""

    first_end_time: float
    last_start_time: float
    request: Request


class ZoneIndex:
    def __init__(self, zones: list[Zone]) -> None:
        self.zones = sorted(zones, key=lambda zone: zone.first_end_time)
        self.end_times = [zone.first_end_time for zone in self.zones]
        self.max_start_times = [-math.inf, *itertools.accumulate(
            (zone.last_start_time for zone in self.zones), max)]
        self.max_write_times = [-math.inf, *itertools.accumulate(
            (zone.request.start_time for zone in self.zones), max)]

    def count_before(self, time: float) -> int:
        return bisect.bisect_left(self.end_times, time)


def build_zones(accesses: list[Request], index: int) -> dict[int, Zone]:
    """Returns the zone of each written value of cell `index`. A failed write has none."""
    zones = {write.value: Zone(write.end_time if write.outcome == "ok" else math.inf,
                               write.start_time, write)
             for write in accesses if write.kind == "write" and write.outcome in ("ok", "lost")}
    for read in accesses:
        if zone := zones.get(read.values.get(index, ZERO_VALUE)):
            if read.kind != "snapshot":  # It may have a write in flight that no read returns yet.
                zone.first_end_time = min(zone.first_end_time, read.end_time)
            zone.last_start_time = max(zone.last_start_time, read.start_time)
    return zones


def check_zone_order(zones: list[Zone]) -> Iterator[str]:
    """The test of Gibbons and Korach: no two zones may each precede the other."""
    ordered = ZoneIndex(zones)
    for position, zone in enumerate(ordered.zones):
        count = min(position, ordered.count_before(zone.last_start_time))
        if ordered.max_start_times[count] > zone.first_end_time:
            other = max(ordered.zones[:count], key=lambda earlier: earlier.last_start_time)
            yield f"C3: no order of {other} and {zone}"


def check_zero_reads(reads: list[Request], zeros: list[Request], writes: ZoneIndex,
                     are_lost_writes_ordered: bool) -> Iterator[str]:
    """Each of `reads` needs one of `zeros` that no other value has certainly replaced."""
    zeros = sorted(zeros, key=lambda zero: zero.start_time)
    for read in reads:
        count = writes.count_before(read.start_time)
        limits = {"ok": writes.max_start_times[count],
                  "lost": writes.max_write_times[count] if are_lost_writes_ordered else -math.inf}
        position = bisect.bisect(zeros, read.end_time, key=lambda zero: zero.start_time)
        if not any(zero.end_time >= limits.get(zero.outcome, math.inf)
                   for zero in reversed(zeros[:position])):
            yield f"C3: {read} returned stale or unwritten zeros"


def check_cell(accesses: list[Request], index: int, are_lost_writes_ordered: bool) -> Iterator[str]:
    zones = build_zones(accesses, index)
    zero_reads = []
    for read in accesses:
        value = read.values.get(index)
        if value == ZERO_VALUE:
            zero_reads.append(read)
        elif value and (value not in zones or read.end_time < zones[value].request.start_time):
            yield f"C6: {read} returned {value}, which no unrefused write had sent"
    zeros = [request for request in accesses if request.kind == "zero"]
    zero_zones = [Zone(request.end_time, request.start_time, request)
                  for request in zeros + zero_reads
                  if request.outcome == "ok" and request.kind != "snapshot"]
    yield from check_zone_order([*zones.values(), *zero_zones])
    writes = ZoneIndex(list(zones.values()))
    yield from check_zero_reads(zero_reads, zeros, writes, are_lost_writes_ordered)
    for zone in zones.values():
        if (are_lost_writes_ordered and zone.request.outcome == "lost" and zone.request.end_time
                < writes.max_write_times[writes.count_before(zone.last_start_time)]):
            yield f"C4: {zone.request} replaced a later write"


def check_tearing(read: Request, writes: dict[int, Request]) -> Iterator[str]:
    split_cells = (index for index in read.values if len(CELLS[index]) < BLOCK_SIZE)
    for _, cells in itertools.groupby(split_cells, lambda index: CELLS[index].start // BLOCK_SIZE):
        for pair in itertools.combinations(cells, 2):
            values = {read.values[index] for index in pair}
            if len(values) == 2 and all(value in writes and index in writes[value].cells
                                        for value in values for index in pair):
                yield f"B2: {read} mixed the writes {values} in the cells {pair}"


def check_timeline(timeline: Timeline) -> Iterator[str]:
    accesses = collections.defaultdict(list)
    writes = {request.value: request for request in timeline.requests if request.kind == "write"}
    for request in timeline.requests:
        if request.outcome not in ("lost", "EPERM" if request.is_fenced else "ok"):
            yield f"{'C5' if request.is_fenced else 'C12'}: unexpected outcome of {request}"
        yield from check_tearing(request, writes)
        for index in () if request.is_fenced else request.cells:
            accesses[index].append(request)
    for index, requests in accesses.items():
        value = timeline.initial_values.get(index, ZERO_VALUE)
        origin = Request("write" if value else "zero", range(index, index + 1), -math.inf,
                         -math.inf, "ok", value)
        for violation in check_cell([origin, *requests], index, not timeline.has_shared_attachment):
            yield f"{violation}, in cell {index}"


def check_difference(difference: Difference) -> Iterator[str]:
    for index, value in difference.target.readings[0].items():
        if value != difference.base.readings[0].get(index, ZERO_VALUE) and not any(
                CELLS[index].start in changed for changed in difference.changed_ranges):
            yield f"K10: {difference.base.name} to {difference.target.name} omits cell {index}"


def find_violations(history: History) -> list[str]:
    """Each result starts with the identifier of a promise."""
    violations = [f"{violation} of {timeline.name}"
                  for timeline in history.timelines for violation in check_timeline(timeline)]
    violations += [f"C7: snapshot {snapshot.name} has changed" for snapshot in history.snapshots
                   if any(reading != snapshot.readings[0] for reading in snapshot.readings)]
    for difference in history.differences:
        violations += check_difference(difference)
    violations += [f"V2: {name} has {size_bytes} bytes, expected {expected_bytes}"
                   for name, size_bytes, expected_bytes in history.sizes
                   if size_bytes != expected_bytes]
    violations += [f"O19: key {key} got {set(responses)}"
                   for key, responses in history.responses.items() if len(set(responses)) > 1]
    return violations
