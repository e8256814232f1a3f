"""What a whole machine spends its time on, from /proc."""

import contextlib
import os
from collections import Counter
from pathlib import Path

from .load import Figures
from .usage import read_cpu_seconds

# The columns of /proc/stat that each state sums.
CPU_STATES = {"user": (0, 1), "kernel": (2,), "interrupts": (5, 6), "steal": (7,),
              "idle": (3, 4)}  # The kernel counts any wait in io_uring as iowait.
MIN_REPORTED_SECONDS = 0.5


def read_state_seconds() -> dict[str, float]:
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return {state: sum(ticks[column] for column in columns) / os.sysconf("SC_CLK_TCK")
            for state, columns in CPU_STATES.items()}


def read_program_seconds() -> dict[str, float]:
    """Returns the CPU time of the running processes, by the name of the program."""
    seconds: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = path.read_text().strip().partition("/")[0]  # Kernel threads have a suffix.
            seconds.update({name: read_cpu_seconds(int(path.parent.name))})
    return {name: round(value, 2) for name, value in seconds.items()
            if value >= MIN_REPORTED_SECONDS}


def read_disk_busy_seconds() -> dict[str, float]:
    """Returns how long each block device has had a request in flight."""
    rows = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    seconds = {row[2]: int(row[12]) / 1000 for row in rows}
    return {name: value for name, value in seconds.items() if value >= MIN_REPORTED_SECONDS}


def sample_machine() -> Figures:
    """All values are cumulative."""
    return {"state_seconds": read_state_seconds(), "program_seconds": read_program_seconds(),
            "disk_busy_seconds": read_disk_busy_seconds()}


def calculate_shares(first: Figures, last: Figures) -> dict[str, float]:
    """Returns percentages of the time between two samples of one machine."""
    def subtract_samples(key: str) -> Counter[str]:
        difference: Counter[str] = Counter(last[key])
        difference.subtract(first[key])
        return +difference

    states = subtract_samples("state_seconds")
    core_seconds = sum(states.values())
    disk_seconds = max(subtract_samples("disk_busy_seconds").values(), default=0)
    programs = subtract_samples("program_seconds").most_common(3)
    return {
        **{state: 100 * states[state] / core_seconds for state in CPU_STATES},
        "busiest_disk": 100 * disk_seconds / (last["time"] - first["time"]),
        "nodes": 100 * sum(subtract_samples("cpu_seconds").values()) / core_seconds,
        **{f"program_{name}": 100 * seconds / core_seconds for name, seconds in programs},
    }
