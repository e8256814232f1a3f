"""What the benchmarks that fill maps with bench/shard_driver have in common."""

import argparse
import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from .cluster import Cluster, add_cluster_arguments
from .load import Figures, print_figures

BLOCK_SIZE = 4096
MIB = 1 << 20
TIB = 1 << 40
TIMEOUT_SECONDS = 600


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    add_cluster_arguments(parser)
    parser.add_argument("--fraction", type=float, default=1, help="of the full size")
    parser.add_argument("--output", type=Path, help="a JSON file for all figures")
    parser.set_defaults(write_buffer="64M")
    return parser


def report_figures(arguments: argparse.Namespace, figures: Figures) -> None:
    print_figures(figures)
    if arguments.output:
        arguments.output.write_text(json.dumps(figures))


def make_driver_command(cluster: Cluster, *arguments: object) -> list[str]:
    """Uses the shard_driver that was built beside the cluster's executable."""
    return [str(cluster.binary.with_name("shard_driver")), "--config",
            str(cluster.directory / "client.toml"), *map(str, arguments)]


def run_driver(cluster: Cluster, *arguments: object) -> str:
    return subprocess.check_output(make_driver_command(cluster, *arguments), text=True)


def measure_seconds(action: Callable[..., object], *arguments: object) -> float:
    start = time.monotonic()
    action(*arguments)
    return time.monotonic() - start


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a condition did not hold within {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def read_resident_bytes(cluster: Cluster, role: str) -> dict[str, int]:
    """Returns the resident memory of each node of `role`, by name."""
    return {node["name"]: 1024 * int(Path(f"/proc/{node['pid']}/status").read_text()
                                     .partition("VmRSS:")[2].split()[0])
            for node in cluster.get_nodes() if node["role"] == role}


def summarize_latencies(seconds: list[float]) -> Figures:
    ordered = sorted(seconds)
    return {"p50_ms": 1000 * ordered[len(ordered) // 2],
            "p99_ms": 1000 * ordered[len(ordered) * 99 // 100], "max_ms": 1000 * ordered[-1]}
