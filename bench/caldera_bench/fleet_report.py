"""Combines the output directories of bench/fleet."""

import itertools
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from .fleet_host import USAGE_FILE_NAME
from .load import Figures
from .machine_time import calculate_shares

SLOWEST_GATEWAY_COUNT = 3


def summarize_distribution(values: Sequence[float]) -> Figures:
    ordered = sorted(values)
    return {"min": ordered[0], "p50": ordered[(len(ordered) - 1) // 2],
            "p90": ordered[(len(ordered) - 1) * 9 // 10], "max": ordered[-1]}


def summarize_steps(results: Sequence[Figures]) -> Figures:
    """Returns how long the generators took for each step whose duration is not fixed."""
    durations = defaultdict(list)
    for result in results:
        for (step, start_time), (_, end_time) in itertools.pairwise(result["step_times"]):
            if step not in ("wait", "warmup", "measurement", "end"):
                durations[step].append(end_time - start_time)
    return {step: summarize_distribution(values) for step, values in durations.items()}


def average_shares(hosts: Sequence[dict[str, float]]) -> dict[str, float]:
    totals: Counter[str] = Counter()
    for shares in hosts:
        totals.update(shares)
    return {name: total / len(hosts) for name, total in totals.items() if total >= len(hosts) / 2}


def summarize_latencies(phases: Sequence[Figures], kind: str) -> Figures:
    """The p99 of all requests is at most `worst_p99_ms`."""
    values = [phase[kind] for phase in phases]
    return {"median_p50_ms": statistics.median(value["p50_ms"] for value in values),
            "median_p99_ms": statistics.median(value["p99_ms"] for value in values),
            "worst_p99_ms": max(value["p99_ms"] for value in values),
            "max_ms": max(value["max_ms"] for value in values)}


def merge_timelines(phases: Sequence[Figures]) -> list[Figures]:
    seconds = defaultdict(list)
    for phase in phases:
        for index, values in enumerate(phase["timeline"]):
            seconds[round(phase["start_time"]) + index].append(values)
    return [{"time": second, "operation_count": sum(counts), "max_write_ms": max(maxima),
             "median_write_p99_ms": statistics.median(percentiles)}
            for second in sorted(seconds)
            for counts, percentiles, maxima in [zip(*seconds[second])]]


def summarize_usage(hosts: Sequence[list[Figures]], start_time: float, end_time: float,
                    rate: float) -> Figures:
    """Omits a host that has fewer than two samples in the interval, or that restarted in it."""
    cores: Counter[str] = Counter()
    memory_mib: Counter[str] = Counter()
    shares_by_roles = defaultdict(list)
    for host in hosts:
        samples = [sample for sample in host if start_time <= sample["time"] <= end_time]
        if len(samples) < 2:
            continue
        first, last = samples[0], samples[-1]
        seconds = last["time"] - first["time"]
        host_cores = {role: (value - first["cpu_seconds"].get(role, 0)) / seconds
                      for role, value in last["cpu_seconds"].items()}
        if min(host_cores.values()) >= 0:
            shares = calculate_shares(first, last)
            shares["busy"] = shares["user"] + shares["kernel"] + shares["interrupts"]
            cores.update(host_cores | {"whole_machines": shares["busy"] / 100 * last["core_count"]})
            memory_mib |= Counter(last["memory_mib"])
            shares_by_roles["+".join(sorted(host_cores))].append(shares)
    return {
        "sampled_host_count": sum(map(len, shares_by_roles.values())),
        "cpu_us_per_operation": {role: value * 1e6 / rate for role, value in cores.items()},
        **{f"busy_percent_of_{roles}": summarize_distribution([host["busy"] for host in values])
           for roles, values in shares_by_roles.items()},
        **{f"time_percent_of_{roles}": average_shares(values)
           for roles, values in shares_by_roles.items()},
        "max_process_memory_mib": dict(memory_mib),
    }


def summarize_phase(phases: Sequence[Figures], hosts: Sequence[list[Figures]]) -> Figures:
    """The rate is the sum of the generators' own. They all ran for `common_seconds`.

    `common_operations_per_second` counts only the whole seconds of that interval, if there are any.
    """
    start_times = [phase["start_time"] for phase in phases]
    end_times = [phase["start_time"] + phase["seconds"] for phase in phases]
    rate = sum(phase["operations_per_second"] for phase in phases)
    timeline = merge_timelines(phases)
    common_counts = [second["operation_count"] for second in timeline
                     if max(start_times) < second["time"] < min(end_times) - 2]
    return {
        "target_rate": sum(phase["target_rate"] or 0 for phase in phases),
        "operations_per_second": rate,
        "seconds": max(end_times) - min(start_times),
        "common_seconds": min(end_times) - max(start_times),
        "common_operations_per_second": statistics.fmean(common_counts) if common_counts else None,
        "generator_rates": summarize_distribution(
            [phase["operations_per_second"] for phase in phases]),
        "slowest_write_p99_ms": dict(sorted(
            ((phase["gateway"], phase["writes"]["p99_ms"]) for phase in phases),
            key=lambda item: -float(item[1]))[:SLOWEST_GATEWAY_COUNT]),
        "unverified_read_count": sum(phase["unverified_read_count"] for phase in phases),
        "writes": summarize_latencies(phases, "writes"),
        "reads": summarize_latencies(phases, "reads"),
        **summarize_usage(hosts, max(start_times), min(end_times), rate),
        "timeline": timeline,
    }


def summarize_run(run: str, directories: Sequence[Path]) -> list[Figures]:
    """Returns the figures of each phase. Raises if any generator has failed."""
    results = {path: json.loads(path.read_text())
               for directory in directories for path in directory.glob(f"{run}.*.json")}
    if not results:
        raise ValueError(f"no directory has a result of the run {run!r}")
    if errors := [f"{path}: {result['error']}" for path, result in results.items()
                  if "error" in result]:
        raise RuntimeError(f"{len(errors)} of {len(results)} generators failed:\n"
                           + "\n".join(errors))
    paths = (directory / USAGE_FILE_NAME for directory in directories)
    hosts = [list(map(json.loads, path.read_text().splitlines())) for path in paths
             if path.exists()]
    sizes = {"generator_count": len(results),
             "volume_count": sum(result["volume_count"] for result in results.values()),
             "step_seconds": summarize_steps(list(results.values()))}
    return [sizes | summarize_phase(phases, hosts)
            for phases in zip(*(result["phases"] for result in results.values()))]
