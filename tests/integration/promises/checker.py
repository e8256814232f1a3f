"""Checks a history against the promises."""

import enum
import errno
import math
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

from promises.fields import FIELDS_PER_BLOCK, ZERO
from promises.history import (MODIFYING_COMMANDS, SUCCEEDED, UNKNOWN, Connection, Difference,
                              History, Interval, Request, Snapshot, VolumeHistory)
from promises.nbd_client import Command
from promises.register import Access, find_conflict

NEVER = Interval(math.inf, math.inf)

# The failure_time of a write that may have no effect, and may also replace any later write.
UNBOUNDED_FAILURE_TIME = sys.float_info.max

# Maps the index of a block to the values of its fields.
Contents = dict[int, dict[int, int]]


class Rule(enum.Enum):
    WRITTEN_DATA = "P2: a read returns only bytes that were written at its offset"
    ATOMIC_BLOCK = "P2: a block is never torn"
    LINEARIZABLE_BLOCK = "P1, P2: no write is lost, no read is stale, no failed write returns"
    FENCED_REQUEST = "P3: a request that is sent after fencing does not succeed"
    FENCED_WRITE = "P3: a write that gets EPERM, or is sent after fencing, is never applied"
    SNAPSHOT_CONTENTS = "P4: a snapshot has the writes before its creation and none after it"
    SNAPSHOT_DIFFERENCE = "a difference has every changed block, and its zero ranges are zero"
    FULL_REDUNDANCY = "P5: no write is acknowledged with fewer than 11 storage hosts"
    PERMITTED_ERROR = "a request within the volume and the capacity fails only when it is fenced"


@dataclass
class Violation:
    rule: Rule
    details: str

    def __str__(self) -> str:
        return f"{self.rule.value}\n    {self.details}"


@dataclass
class Fences:
    """A connection loses the right to read, or to write, at some instant of these intervals."""

    read: Interval
    write: Interval

    def get_fence(self, request: Request) -> Interval:
        return self.write if request.command in MODIFYING_COMMANDS else self.read


def get_earliest_interval(*intervals: Interval) -> Interval:
    return Interval(min(interval.start_time for interval in intervals),
                    min(interval.end_time for interval in intervals))


def get_first_write_interval(connection: Connection) -> Interval:
    """Returns the interval in which `connection` displaces the older connections."""
    return get_earliest_interval(NEVER, *(
        Interval(request.start_time, request.end_time if request.outcome == SUCCEEDED else math.inf)
        for request in connection.requests if request.command in MODIFYING_COMMANDS))


def get_fences(volume: VolumeHistory) -> Iterator[tuple[Connection, Fences]]:
    revocations = [*volume.forced_attaches, NEVER]
    first_writes = [(other, get_first_write_interval(other)) for other in volume.connections
                    if not volume.is_shared]
    for connection in volume.connections:
        revocation = revocations[connection.attachment_index]
        displacement = get_earliest_interval(NEVER, *(
            interval for other, interval in first_writes
            if other.attachment_index == connection.attachment_index
            and other.handshake.start_time > connection.handshake.end_time))
        yield connection, Fences(revocation, get_earliest_interval(revocation, displacement))


def may_lack_space(request: Request, space_shortages: list[Interval]) -> bool:
    """A discard needs space only for a part of a block."""
    is_partial = any(index % FIELDS_PER_BLOCK
                     for index in (request.fields.start, request.fields.stop))
    stores_data = (request.command == Command.WRITE
                   or request.command in MODIFYING_COMMANDS and is_partial)
    return stores_data and any(
        shortage.start_time < request.end_time and request.start_time < shortage.end_time
        for shortage in space_shortages)


def check_outcomes(connection: Connection, fences: Fences,
                   space_shortages: list[Interval]) -> Iterator[Violation]:
    handshake = connection.handshake
    if connection.refusal is None and handshake.start_time > fences.read.end_time:
        yield Violation(Rule.FENCED_REQUEST, f"revoked URI was accepted in {handshake}")
    if connection.refusal is not None and handshake.end_time < fences.read.start_time:
        yield Violation(Rule.PERMITTED_ERROR, f"URI refused in {handshake}: {connection.refusal}")
    for request in connection.requests:
        fence = fences.get_fence(request)
        if request.outcome == SUCCEEDED:
            # A flush has no effect, and the writes that it covers are durable.
            if request.start_time > fence.end_time and request.command != Command.FLUSH:
                yield Violation(Rule.FENCED_REQUEST, f"{request} succeeded after {fence}")
        elif request.outcome == errno.ENOSPC:
            if not may_lack_space(request, space_shortages):
                yield Violation(Rule.PERMITTED_ERROR, f"{request}, full in {space_shortages}")
        elif request.outcome != UNKNOWN:
            if request.outcome != errno.EPERM or request.end_time < fence.start_time:
                yield Violation(Rule.PERMITTED_ERROR, f"{request}, fenced in {fence}")


def check_redundancy(volume: VolumeHistory, outage: Interval) -> Iterator[Violation]:
    """Discards store no fragments, so they may succeed during `outage`."""
    for request in volume.get_requests():
        if (request.command == Command.WRITE and request.outcome == SUCCEEDED
                and outage.start_time < request.start_time and request.end_time < outage.end_time):
            yield Violation(Rule.FULL_REDUNDANCY, f"{request} succeeded during {outage}")


def split_by_block(request: Request) -> Iterator[tuple[int, dict[int, int]]]:
    blocks: dict[int, dict[int, int]] = defaultdict(dict)
    for field_index, value in zip(request.fields, request.values, strict=True):
        blocks[field_index // FIELDS_PER_BLOCK][field_index % FIELDS_PER_BLOCK] = value
    return iter(blocks.items())


@dataclass
class BlockHistory:
    """`fenced_writes` must have no effect, and are not in `writes`."""

    writes: list[Access]
    fenced_writes: list[Access]
    reads: list[Access]
    snapshot_reads: list[Access]

    def add_request(self, request: Request, values: dict[int, int], fence: Interval,
                    is_shared: bool) -> None:
        start_time, end_time = request.start_time, request.end_time
        if request.command == Command.READ:
            self.reads.append(Access(False, values, start_time, end_time))
        elif start_time > fence.end_time or request.outcome == errno.EPERM:
            self.fenced_writes.append(Access(True, values, start_time, end_time))
        elif request.outcome == SUCCEEDED:
            self.writes.append(Access(True, values, start_time, min(end_time, fence.end_time)))
        else:
            is_unordered = is_shared and request.outcome == UNKNOWN
            self.writes.append(Access(True, values, start_time, fence.end_time,
                                      UNBOUNDED_FAILURE_TIME if is_unordered else end_time))


def get_block_histories(volume: VolumeHistory,
                        initial_contents: Contents) -> dict[int, BlockHistory]:
    blocks: dict[int, BlockHistory] = defaultdict(lambda: BlockHistory([], [], [], []))
    for block_index, values in initial_contents.items():
        blocks[block_index].writes.append(Access(True, values, -math.inf, -math.inf))
    for connection, fences in get_fences(volume):
        for request in connection.requests:
            if request.command != Command.READ or request.outcome == SUCCEEDED:
                for block_index, values in split_by_block(request):
                    blocks[block_index].add_request(request, values, fences.write, volume.is_shared)
    for snapshot in volume.snapshots:
        for request in snapshot.reads:
            if request.outcome == SUCCEEDED:
                for block_index, values in split_by_block(request):
                    blocks[block_index].snapshot_reads.append(Access(
                        False, values, snapshot.creation.start_time, snapshot.creation.end_time))
    return blocks


def get_nonzero_items(accesses: Iterable[Access]) -> set[tuple[int, int]]:
    return {item for access in accesses for item in access.values.items() if item[1] != ZERO}


def is_each_field_linearizable(accesses: list[Access]) -> bool:
    return not any(find_conflict(replace(access, values={index: access.values[index]})
                                 for access in accesses if index in access.values)
                   for index in range(FIELDS_PER_BLOCK))


def format_accesses(accesses: list[Access]) -> str:
    return "".join(f"\n      {access}" for access in accesses)


def check_block(block: BlockHistory) -> Iterator[Violation]:
    """Snapshots are ordered with writes only: one may have a write that no read returns yet."""
    read_items = get_nonzero_items(block.reads + block.snapshot_reads)
    if unexpected_items := read_items - get_nonzero_items(block.writes):
        is_fenced = unexpected_items & get_nonzero_items(block.fenced_writes)
        yield Violation(Rule.FENCED_WRITE if is_fenced else Rule.WRITTEN_DATA,
                        f"read (field, value) {sorted(unexpected_items)}")
        return
    # Omitting the failed writes that nothing has read keeps the search small.
    writes = [write for write in block.writes if write.failure_time == math.inf
              or any(item[1] == ZERO or item in read_items for item in write.values.items())]
    if conflict := find_conflict(writes + block.reads):
        is_torn = is_each_field_linearizable(writes + block.reads)
        yield Violation(Rule.ATOMIC_BLOCK if is_torn else Rule.LINEARIZABLE_BLOCK,
                        f"no order for{format_accesses(conflict)}")
    if block.snapshot_reads and (conflict := find_conflict(writes + block.snapshot_reads)):
        yield Violation(Rule.SNAPSHOT_CONTENTS, f"no order for{format_accesses(conflict)}")


def get_contents(snapshot: Snapshot) -> Contents:
    """check_block() reports reads of `snapshot` that disagree with its creation."""
    return {block_index: values for request in snapshot.reads if request.outcome == SUCCEEDED
            for block_index, values in split_by_block(request)}


def check_difference(target: Snapshot, difference: Difference) -> Iterator[Violation]:
    """A block that was rewritten with the same bytes may be reported as changed."""
    base_contents = get_contents(difference.base)
    for block_index, values in get_contents(target).items():
        is_zero = difference.is_zero_by_block.get(block_index)
        if (values != base_contents[block_index] if is_zero is None
                else is_zero and set(values.values()) != {ZERO}):
            yield Violation(Rule.SNAPSHOT_DIFFERENCE,
                            f"block {block_index} is {base_contents[block_index]} in "
                            f"{difference.base.name} and {values} in {target.name}: {is_zero=}")


def check_snapshot(snapshot: Snapshot, history: History) -> Iterator[Violation]:
    yield from (Violation(Rule.PERMITTED_ERROR, f"{request} on {snapshot.name}")
                for request in snapshot.reads if request.outcome not in (SUCCEEDED, UNKNOWN))
    for difference in snapshot.differences:
        yield from check_difference(snapshot, difference)
    for name, copy in snapshot.copies.items():
        yield from add_location(f"copy {name}", check_volume(copy, history, get_contents(snapshot)))


def add_location(location: str, violations: Iterable[Violation]) -> Iterator[Violation]:
    return (Violation(violation.rule, f"{location}: {violation.details}")
            for violation in violations)


def check_volume(volume: VolumeHistory, history: History,
                 initial_contents: Contents) -> Iterator[Violation]:
    for connection, fences in get_fences(volume):
        yield from check_outcomes(connection, fences, history.space_shortages)
    for snapshot in volume.snapshots:
        yield from check_snapshot(snapshot, history)
    for outage in history.storage_outages:
        yield from check_redundancy(volume, outage)
    for block_index, block in sorted(get_block_histories(volume, initial_contents).items()):
        yield from add_location(f"block {block_index}", check_block(block))


def check_history(history: History) -> Iterator[Violation]:
    """Assumes that the volumes of `history` start empty."""
    for name, volume in history.volumes.items():
        yield from add_location(f"volume {name}", check_volume(volume, history, {}))
