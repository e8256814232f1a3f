"""Runs `caldera bench` on a cluster, and relates its results to the cluster's resource usage."""

import contextlib
import json
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .stages import summarize_stages
from .usage import Usage, measure_usage

Figures = dict[str, Any]
StepHandler = Callable[[str], None]

STEP_PREFIX = "step: "


def run_bench(
    binary: Path,
    uris: Sequence[str],
    options: Sequence[str],
    handle_step: StepHandler = lambda step: None,
) -> list[Figures]:
    """Returns the phases that `caldera bench` prints. Raises on an error reply or a wrong read."""
    command = [str(binary), "bench", *uris, *options, "--yes", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          text=True) as process:
        assert process.stdout is not None
        output = ""
        for line in process.stdout:
            if not line.startswith(STEP_PREFIX):
                output += line
                continue
            print(line, end="", file=sys.stderr)
            handle_step(line.removeprefix(STEP_PREFIX).strip())
    if process.returncode != 0:
        raise RuntimeError(f"caldera bench exited with status {process.returncode}: {output}")
    phases: list[Figures] = json.loads(output)
    return phases


def run_load(
    cluster: Cluster,
    uris: Sequence[str],
    options: Sequence[str],
    handle_step: StepHandler = lambda step: None,
) -> list[Figures]:
    """Like run_bench(), but adds the cluster's resource usage to the figures of each phase."""
    usages = []

    def record_usage(step: str) -> None:
        if step in ("measurement", "end"):
            usages.append(measure_usage(cluster))
        handle_step(step)

    phases = run_bench(cluster.binary, uris, options, record_usage)
    return [
        derive_figures(phase, end.subtract(start))
        for phase, start, end in zip(phases, usages[::2], usages[1::2])
    ]


def derive_figures(phase: Figures, usage: Usage) -> Figures:
    operation_count = phase["reads"]["count"] + phase["writes"]["count"]
    cpu_seconds = sum(usage.cpu_seconds.values())
    # The gateways count what they send to clients. What clients send is added here.
    network_bytes = usage.sum_counter("network_bytes_sent") + phase["written_bytes"]
    return phase | {
        "server_cores": cpu_seconds / phase["seconds"],
        "steal_cores": usage.steal_seconds / phase["seconds"],
        "operations_per_core_second": operation_count / cpu_seconds,
        "cpu_us_per_operation": {
            role: seconds * 1e6 / operation_count for role, seconds in usage.cpu_seconds.items()
        },
        "cores_waited_for": {
            role: seconds / phase["seconds"] for role, seconds in usage.runnable_seconds.items()
        },
        "stages": summarize_stages(usage.counters, phase["seconds"]),
        "per_operation": {
            "disk_bytes_written": usage.sum_counter("disk_bytes_written") / operation_count,
            "disk_bytes_read": usage.sum_counter("disk_bytes_read") / operation_count,
            "disk_reads": usage.sum_counter("disk_reads") / operation_count,
            "durable_disk_writes": usage.sum_counter("disk_durable_writes") / operation_count,
            "network_bytes": network_bytes / operation_count,
            "messages": usage.sum_counter("rpc_messages_sent") / operation_count,
        },
        "per_written_byte": {
            "disk_bytes": usage.sum_counter("disk_bytes_written") / max(phase["written_bytes"], 1),
            "network_bytes": network_bytes / max(phase["written_bytes"], 1),
        },
        "peak_memory_mib": {role: size / 2**20 for role, size in usage.peak_memory_bytes.items()},
        "counters_per_second": {
            name: value / phase["seconds"] for name, value in sorted(usage.counters.items())
        },
    }


def print_figures(figures: Figures, prints_counters: bool = False) -> None:
    for name, value in figures.items():
        if name == "counters_per_second" and prints_counters:
            print(*(f"  {key}: {rate:.1f}/s" for key, rate in value.items()), sep="\n")
        elif name not in ("timeline", "counters_per_second", "stages", "cpu_shares"):
            print(f"{name}: {format_value(value)}")


def print_breakdown(figures: Figures) -> None:
    """Prints the durations of the stages, and the shares of each role's CPU time."""
    print("stage: per second, mean, p50, p90 and p99 in ms")
    for stage, summary in figures["stages"].items():
        print(f"  {stage}:", *map(format_value, summary.values()))
    for role, shares in figures["cpu_shares"].items():
        print(f"cpu_shares of {role}:", *(f"{name}={share:.0%}" for name, share in shares.items()))


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "  ".join(f"{key}={format_value(item)}" for key, item in value.items())
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 1000 else f"{value:.3g}"
    return str(value)


@contextlib.contextmanager
def rotate_snapshots(cluster: Cluster, interval_seconds: float) -> Iterator[threading.Event]:
    """Once the yielded event is set, periodically replaces the snapshot of each volume."""
    is_started, is_stopped = threading.Event(), threading.Event()
    errors = []

    def run_rotation() -> None:
        is_started.wait()
        names = [volume["name"] for volume in json.loads(cluster.run("volume", "list", "--json"))]
        index = 0
        try:
            while interval_seconds > 0 and not is_stopped.is_set():
                cluster.run("snapshot", "create", "--all", f"s{index}")
                if index > 0:
                    previous = [f"{name}@s{index - 1}" for name in names]
                    cluster.run("snapshot", "delete", *previous, "--yes")
                index += 1
                is_stopped.wait(interval_seconds)
        except subprocess.CalledProcessError as error:
            errors.append(error)

    thread = threading.Thread(target=run_rotation)
    thread.start()
    try:
        yield is_started
    finally:
        is_stopped.set()
        is_started.set()
        thread.join()
    if errors:
        raise errors[0]
