"""The benchmarks of large maps and chunk tables, at a reduced size. They verify their own reads."""

import json
import subprocess
from pathlib import Path
from typing import Any

from harness.cluster import BINARY, REPOSITORY_DIRECTORY


def run_benchmark(name: str, directory: Path, *options: str) -> dict[str, Any]:
    output_path = directory / "figures.json"
    subprocess.run([REPOSITORY_DIRECTORY / "bench" / name, "--binary", BINARY, "--directory",
                    directory, "--output", output_path, *options], check=True)
    return json.loads(output_path.read_text())


def test_ten_million_entries_are_read_before_and_after_a_merge(scratch_directory):
    figures = run_benchmark("map-entries", scratch_directory, "--fraction=0.01", "--disk-size=96M")
    assert figures["fill"]["entry_count"] == 10**7
    assert figures["fill"]["disk_bytes_per_entry"] < 12
    for step in ("cold_reads", "cold_reads_after_merge", "cold_reads_of_clone"):
        assert figures[step]["read_count"] == 62


def test_chunk_table_survives_restarts_and_is_deleted(scratch_directory):
    figures = run_benchmark("chunk-table", scratch_directory, "--fraction=0.01")
    assert figures["size"]["chunk_count"] > 13_500
    assert "deletion" in figures
