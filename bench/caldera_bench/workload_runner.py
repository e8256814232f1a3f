"""Runs loads on sets of volumes of one cluster, and prints a row of a Markdown table for each."""

import concurrent.futures
import contextlib
import json
import os
import shutil
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .fio import get_nbd_options, run_fio
from .load import Figures, derive_figures, print_figures, run_bench, run_load
from .usage import measure_usage

COLUMNS = ["Workload", "Ops/s", "MiB/s", "Ops/s per core", "Read p50 / p99, ms",
           "Write p50 / p99, ms", "Maximum, ms"]


@dataclass
class VolumeSet:
    names: list[str]
    uris: list[str]
    state_path: Path  # Lets each load verify the data of the earlier ones.

    def get_bench_options(self, options: str, seconds: float) -> list[str]:
        return [*options.split(), f"--duration={seconds}", f"--state={self.state_path}"]


class WorkloadRunner:
    def __init__(self, cluster: Cluster, seconds: int, prints_details: bool) -> None:
        self.cluster = cluster
        self.seconds = seconds
        self.prints_details = prints_details
        self.volume_sets: dict[str, VolumeSet] = {}
        print_cells(COLUMNS)
        print_cells(["---"] * len(COLUMNS))

    def create_volumes(self, prefix: str, count: int, size: str) -> VolumeSet:
        names = [f"{prefix}{index}" for index in range(count)]
        self.cluster.run("volume", "create", *names, "--size", size)
        return VolumeSet(names, self.cluster.run("volume", "attach", *names).split(),
                         self.cluster.directory / f"{prefix}.state")

    def get_volumes(self, prefix: str, count: int, size: str, unit: str = "4K") -> VolumeSet:
        """Creates and fills the volumes on the first call with `prefix`."""
        if prefix not in self.volume_sets:
            volumes = self.create_volumes(prefix, count, size)
            run_bench(self.cluster.binary, volumes.uris,
                      volumes.get_bench_options(f"--prefill --sizes {unit}", 0.1))
            self.volume_sets[prefix] = volumes
        return self.volume_sets[prefix]

    def attach_snapshots(self, volumes: VolumeSet) -> VolumeSet:
        names = [f"{name}@backup" for name in volumes.names]
        self.cluster.run("snapshot", "create", *names)
        return VolumeSet(names, self.cluster.run("snapshot", "attach", *names).split(),
                         shutil.copy(volumes.state_path, volumes.state_path.with_suffix(".backup")))

    @contextlib.contextmanager
    def start_relay(self, volumes: VolumeSet) -> Iterator[VolumeSet]:
        """Yields the first of `volumes` as a guest reaches it."""
        os.environ["CALDERA_RELAY_DIRECTORY"] = str(self.cluster.directory / "relays")
        self.cluster.run("volume", "attach", volumes.names[0], "--format", "qemu")
        relay, = json.loads(self.cluster.run("relay", "list", "--json"))
        try:
            yield VolumeSet(volumes.names[:1], [f"nbd+unix:///?socket={relay['socket']}"],
                            volumes.state_path)
        finally:
            self.cluster.run("relay", "remove", relay["name"], "--force")

    def measure_load(self, title: str, volumes: VolumeSet, options: str) -> Figures:
        figures, = run_load(self.cluster, volumes.uris,
                            volumes.get_bench_options(options, self.seconds))
        self.print_row(title, figures)
        return figures

    def measure_fio(self, title: str, volumes: VolumeSet, options: str) -> None:
        """fio verifies nothing, and later loads cannot verify what it wrote."""
        volumes.state_path.unlink(missing_ok=True)
        start_usage = measure_usage(self.cluster)
        result = run_fio([*options.split(), "--norandommap", "--time_based",
                          f"--runtime={self.seconds}"], get_nbd_options(volumes.uris))
        usage = measure_usage(self.cluster).subtract(start_usage)
        self.print_row(title, derive_figures(convert_fio_result(result), usage))

    @contextlib.contextmanager
    def run_in_background(self, title: str, volumes: VolumeSet, options: str) -> Iterator[None]:
        """Runs a load that outlasts one measurement, whose server CPU time then includes it."""
        is_started = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            load = executor.submit(run_bench, self.cluster.binary, volumes.uris,
                                   volumes.get_bench_options(options, self.seconds + 0.5),
                                   lambda step: is_started.set())
            load.add_done_callback(lambda future: is_started.set())
            is_started.wait()
            yield
            self.print_row(title, load.result()[0])

    def print_row(self, title: str, figures: Figures) -> None:
        latencies = figures["reads"], figures["writes"]
        byte_count = figures["read_bytes"] + figures["written_bytes"]
        rate_per_core = figures.get("operations_per_core_second")
        print_cells([
            title,
            f"{figures['operations_per_second']:,.0f}",
            f"{byte_count / figures['seconds'] / 2**20:,.0f}",
            f"{rate_per_core:,.0f}" if rate_per_core else "",
            *(f"{latency['p50_ms']:.2f} / {latency['p99_ms']:.1f}" if latency["count"] else ""
              for latency in latencies),
            f"{max(latency['max_ms'] for latency in latencies):.0f}",
        ])
        if self.prints_details:
            print_figures(figures, prints_counters=True)


def print_cells(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def convert_fio_result(result: Any) -> Figures:
    """Returns `result` in the form of a phase of `caldera bench`."""
    def summarize_latency(direction: Any) -> Figures:
        percentiles = direction["clat_ns"].get("percentile", {})
        return {"count": direction["total_ios"],
                "p50_ms": percentiles.get("50.000000", 0) / 1e6,
                "p99_ms": percentiles.get("99.000000", 0) / 1e6,
                "max_ms": direction["clat_ns"]["max"] / 1e6}

    reads, writes = result["read"], result["write"]
    return {"seconds": max(reads["runtime"], writes["runtime"]) / 1000,
            "operations_per_second": reads["iops"] + writes["iops"],
            "read_bytes": reads["io_bytes"],
            "written_bytes": writes["io_bytes"],
            "reads": summarize_latency(reads),
            "writes": summarize_latency(writes)}
