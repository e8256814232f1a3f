"""bench/midnight at a small size, and its check of snapshots."""

import json
import sys

from harness.cluster import BINARY, REPOSITORY_DIRECTORY
from harness.load import run_tool

sys.path.append(str(REPOSITORY_DIRECTORY / "bench"))
from caldera_bench.history import BLOCK_SIZE, Snapshot, Write, check_snapshot  # noqa: E402


def test_every_snapshot_shows_one_instant_of_its_request(scratch_directory):
    figures = json.loads(run_tool(
        REPOSITORY_DIRECTORY / "bench/midnight", f"--binary={BINARY}",
        f"--directory={scratch_directory}", "--volumes=400", "--gateways=2", "--shards=4",
        "--disk-size=96M", "--write-buffer=4M", "--rate=500", "--threads=1",
        "--step-seconds=1", "--margin-seconds=20", "--json"))
    assert figures["checked_snapshot_count"] == 800
    assert figures["violations"] == []


def test_check_finds_missing_late_and_inconsistent_writes():
    # Block 0 gets the words 1, 3 and 5, and block 1 gets 2 and 4. Word N is sent at 10 N.
    writes = [Write(0, (word + 1) % 2, word, 0, 10 * word, 10 * word + 5) for word in range(1, 6)]

    def is_valid(words: list[int], request_time: int, completion_time: int) -> bool:
        contents = b"".join(word.to_bytes(8, "little").rjust(BLOCK_SIZE, b"\0") for word in words)
        return not check_snapshot(Snapshot("s", request_time, completion_time), contents, writes)

    assert is_valid([1, 2], 27, 48) and is_valid([3, 2], 27, 48) and is_valid([3, 4], 27, 48)
    assert not is_valid([1, 2], 36, 48)
    assert not is_valid([5, 4], 27, 48)
    assert not is_valid([1, 4], 27, 48)
    assert not is_valid([3, 9], 27, 48)
