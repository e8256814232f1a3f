"""The resources that the processes of a cluster have used."""

import contextlib
import json
import os
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .cluster import Cluster


@dataclass
class Usage:
    cpu_seconds: Counter[str]  # By role, in user and kernel mode.
    peak_memory_bytes: Counter[str]  # By role, summed over its processes.
    counters: Counter[str]  # By "ROLE.NAME".
    steal_seconds: float  # Of the whole machine.
    runnable_seconds: Counter[str]  # By role: how long its threads waited for a core.

    def subtract(self, earlier: "Usage") -> "Usage":
        return Usage(
            self.cpu_seconds - earlier.cpu_seconds,
            self.peak_memory_bytes,
            self.counters - earlier.counters,
            self.steal_seconds - earlier.steal_seconds,
            self.runnable_seconds - earlier.runnable_seconds,
        )

    def sum_counter(self, name: str) -> int:
        return sum(value for key, value in self.counters.items() if key.endswith(f".{name}"))


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_runnable_seconds(pid: int) -> float:
    """Omits the threads that have exited."""
    nanoseconds = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            nanoseconds += int(path.read_text().split()[1])
    return nanoseconds / 1e9


def read_steal_seconds() -> float:
    """Returns how long the runnable vCPUs of this machine have waited for their host."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def read_memory_bytes(pid: int, field: str) -> int:
    """`field` is a key of /proc/PID/status, such as VmRSS."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) * 1024


def measure_usage(cluster: Cluster) -> Usage:
    """Omits the nodes that are not running."""
    usage = Usage(Counter(), Counter(), Counter(), read_steal_seconds(), Counter())
    for node in json.loads(cluster.run_dev("counters", "--json"))["nodes"]:
        if node["pid"] is not None:
            role = node["role"]
            usage.cpu_seconds.update({role: read_cpu_seconds(node["pid"])})
            usage.runnable_seconds.update({role: read_runnable_seconds(node["pid"])})
            usage.peak_memory_bytes[role] += read_memory_bytes(node["pid"], "VmHWM")
            usage.counters.update(
                {f"{role}.{name}": value for name, value in (node["counters"] or {}).items()}
            )
    return usage
