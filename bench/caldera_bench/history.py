"""Checks snapshots against the writes that `caldera bench --history` has recorded."""

import math
import struct
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import nbd

BLOCK_SIZE = 4096
MAX_READ_SIZE = 32 * 2**20
RECORD = struct.Struct("<IIQqqq")  # bench::WriteRecord
LAST_WORD = struct.Struct("<Q")


class Write(NamedTuple):
    """One block of one acknowledged write. Times are nanoseconds of CLOCK_BOOTTIME."""

    export_index: int
    block_index: int
    last_word: int  # The last 8 bytes of the data, which identify it.
    intended_time: int
    send_time: int
    reply_time: int


@dataclass
class Snapshot:
    name: str
    request_time: int
    completion_time: int


def read_history(path: Path) -> Iterator[Write]:
    return map(Write._make, RECORD.iter_unpack(path.read_bytes()))


def read_export(uri: str) -> bytes:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    size = handle.get_size()
    return b"".join(handle.pread(min(MAX_READ_SIZE, size - offset), offset)
                    for offset in range(0, size, MAX_READ_SIZE))


def check_snapshot(snapshot: Snapshot, contents: bytes, writes: Sequence[Write]) -> str | None:
    """Returns why `contents` is not the volume at one instant of `snapshot`, or None if it is.

    `writes` are all writes to the volume, and cover each block. The instant is after the start of
    each write that is shown, and before the reply to any write that began after one of them ended.
    """
    writes_by_block = defaultdict(list)
    for write in writes:
        writes_by_block[write.block_index].append(write)
    earliest_time, latest_time = snapshot.request_time, snapshot.completion_time
    for index in range(len(contents) // BLOCK_SIZE):
        last_word, = LAST_WORD.unpack_from(contents, (index + 1) * BLOCK_SIZE - LAST_WORD.size)
        candidates = writes_by_block[index]
        shown = next((write for write in candidates if write.last_word == last_word), None)
        if shown is None:
            return f"block {index} holds data that was never written there"
        earliest_time = max(earliest_time, shown.send_time)
        latest_time = min([latest_time] + [write.reply_time for write in candidates
                                           if write.send_time > shown.reply_time])
        if earliest_time > latest_time:
            return (f"block {index} shows {shown}, so the instant is after {earliest_time} and "
                    f"before {latest_time}")
    return None


def describe_latencies(latencies: list[int]) -> dict[str, float]:
    latencies.sort()

    def get_milliseconds(fraction: float) -> float:
        return latencies[math.ceil(fraction * len(latencies)) - 1] / 1e6

    return {"count": len(latencies), "p50_ms": get_milliseconds(0.5),
            "p99_ms": get_milliseconds(0.99), "max_ms": get_milliseconds(1)}
