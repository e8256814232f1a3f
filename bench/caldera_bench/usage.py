"""The resources that the processes of a cluster have used."""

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

    def subtract(self, earlier: "Usage") -> "Usage":
        return Usage(
            self.cpu_seconds - earlier.cpu_seconds,
            self.peak_memory_bytes,
            self.counters - earlier.counters,
            self.steal_seconds - earlier.steal_seconds,
        )

    def sum_counter(self, name: str) -> int:
        return sum(value for key, value in self.counters.items() if key.endswith(f".{name}"))


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_steal_seconds() -> float:
    """Returns how long the runnable vCPUs of this machine have waited for their host."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def read_memory_bytes(pid: int, field: str) -> int:
    """`field` is a key of /proc/PID/status, such as VmRSS."""
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"{field}:")[2].split()[0]) * 1024


def measure_usage(cluster: Cluster) -> Usage:
    """Omits the nodes that are not running."""
    usage = Usage(Counter(), Counter(), Counter(), read_steal_seconds())
    for node in json.loads(cluster.run_dev("counters", "--json"))["nodes"]:
        if node["pid"] is not None:
            role = node["role"]
            usage.cpu_seconds.update({role: read_cpu_seconds(node["pid"])})
            usage.peak_memory_bytes[role] += read_memory_bytes(node["pid"], "VmHWM")
            usage.counters.update(
                {f"{role}.{name}": value for name, value in (node["counters"] or {}).items()}
            )
    return usage
