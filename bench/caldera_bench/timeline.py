"""Samples a cluster every second, to show what the slow writes of a load waited for."""

import contextlib
import json
import os
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import Cluster
from .load import Figures
from .stages import extract_stages, get_bucket_bound_ms
from .usage import Usage, measure_usage

# The stages whose longest duration is shown, with their column titles.
STAGES = {
    "gateway.write_throttle": "throttle",
    "gateway.write_backpressure": "buffer",
    "gateway.write_queue": "queue",
    "gateway.journal_append": "append",
    "gateway.direct_write": "direct",
    "storage.log_write": "log",
    "gateway.commit": "commit",
    "metadata.raft_commit": "raft",
    "gateway.destage": "destage",
    "worker.compaction": "compact",
}
RATES = {
    "gateway.network_bytes_sent": "gateway",
    "worker.network_bytes_sent": "worker",
    "storage.log_relocated_bytes": "cleaner",
    "storage.disk_bytes_written": "written",
    "storage.disk_bytes_read": "read",
}


@dataclass
class Sample:
    time: float
    usage: Usage
    free_share: float
    dead_share: float
    device_request_count: int
    device_request_ms: int


@dataclass
class Timeline:
    samples: list[Sample] = field(default_factory=list)
    measurement_times: list[float] = field(default_factory=list)  # One for each phase.

    def record_step(self, step: str) -> None:
        if step == "measurement":
            self.measurement_times.append(time.monotonic())

    def print_rows(self, phases: list[Figures]) -> None:
        """Prints the write latency and each stage's longest duration in ms, and rates in MB/s.

        The last column is the mean duration of the block device's reads and writes, in ms.
        """
        intervals = [(start + interval["start_seconds"], interval["writes"])
                     for start, phase in zip(self.measurement_times, phases)
                     for interval in phase["timeline"]]
        print_row(["second", "p99", "max", "free%", "dead%", *STAGES.values(), *RATES.values(),
                   "device"])
        for first, last in zip(self.samples, self.samples[1:]):
            writes = [item for start, item in intervals if first.time <= start < last.time]
            counters = last.usage.subtract(first.usage).counters
            longest_ms = find_longest_durations(counters)
            request_count = max(last.device_request_count - first.device_request_count, 1)
            print_row([
                f"{first.time - self.measurement_times[0]:.0f}",
                *(f"{max(item[key] for item in writes):.0f}" if writes else "-"
                  for key in ("p99_ms", "max_ms")),
                f"{100 * last.free_share:.1f}", f"{100 * last.dead_share:.1f}",
                *(f"{longest_ms.get(stage, 0):.0f}" for stage in STAGES),
                *(f"{counters[name] / (last.time - first.time) / 1e6:.0f}" for name in RATES),
                f"{(last.device_request_ms - first.device_request_ms) / request_count:.1f}"])


def print_row(cells: list[str]) -> None:
    print(" ".join(cell.rjust(7) for cell in cells))


def find_longest_durations(counters: Counter[str]) -> dict[str, float]:
    """Returns the bound of each stage's last bucket that has a count, in ms, by "ROLE.STAGE"."""
    return {stage: get_bucket_bound_ms(max(buckets))
            for stage, buckets in extract_stages(counters).items()}


def read_device_requests(directory: Path) -> tuple[int, int]:
    """Returns the count and the total ms of the reads and writes of the device of `directory`."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        return 0, 0
    fields = [int(value) for value in path.read_text().split()]
    return fields[0] + fields[4], fields[3] + fields[7]


def take_sample(cluster: Cluster) -> Sample:
    status = json.loads(cluster.run("status", "--json"))
    available_bytes = status["writable_bytes"] * 11 / 8
    total_bytes = available_bytes + status["raw_used_bytes"]
    return Sample(time.monotonic(), measure_usage(cluster), available_bytes / total_bytes,
                  status["dead_bytes"] * 11 / 8 / total_bytes,
                  *read_device_requests(cluster.directory))


@contextlib.contextmanager
def record_timeline(cluster: Cluster, is_enabled: bool) -> Iterator[Timeline]:
    timeline, is_stopped = Timeline(), threading.Event()

    def take_samples() -> None:
        while is_enabled and not is_stopped.wait(1 - time.monotonic() % 1):
            timeline.samples.append(take_sample(cluster))

    thread = threading.Thread(target=take_samples)
    thread.start()
    try:
        yield timeline
    finally:
        is_stopped.set()
        thread.join()
