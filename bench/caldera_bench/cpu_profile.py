"""Samples the call stacks of a cluster with perf, to split each role's CPU time by activity."""

import re
import signal
import subprocess
from collections import Counter, defaultdict

from .cluster import Cluster

SAMPLE_FREQUENCY_HZ = 199
# A sample belongs to the first activity that matches a function of its kernel stack.
KERNEL_ACTIVITIES = {
    "network": re.compile(r"^(tcp_|sock_|inet_|net_rx_action|io_send|io_recv)"),
    "disk": re.compile(r"^(blk_|blkdev_|ext4_|xfs_|iomap_|virtblk_|io_read|io_write|io_fsync)"),
    "other_kernel": re.compile(""),
}


def classify_sample(kernel_functions: list[str]) -> str:
    return next((activity for activity, pattern in KERNEL_ACTIVITIES.items()
                 if any(map(pattern.match, kernel_functions))), "user")


class CpuProfile:
    """Records from its construction until stop_recording()."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.roles = {node["pid"]: node["role"] for node in cluster.get_nodes()}
        self.path = cluster.directory / f"{name}.perf"
        self.process = subprocess.Popen(
            ["perf", "record", "--quiet", "--all-cpus", "--event=cpu-clock", "-g",
             "--kernel-callchains", "--no-buildid", f"--freq={SAMPLE_FREQUENCY_HZ}",
             f"--output={self.path}"])

    def stop_recording(self) -> None:
        self.process.send_signal(signal.SIGINT)
        self.process.wait()

    def compute_shares(self) -> dict[str, dict[str, float]]:
        """Returns the share of each activity in the CPU time, by role."""
        script = subprocess.run(["perf", "script", f"--input={self.path}", "--fields=pid,ip,sym"],
                                check=True, stdout=subprocess.PIPE, text=True).stdout
        counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for sample in script.strip().split("\n\n"):
            pid, *frames = sample.strip().splitlines()
            if role := self.roles.get(int(pid.split()[0])):
                counts[role][classify_sample([frame.split()[1] for frame in frames])] += 1
        return {role: {activity: count / activities.total()
                       for activity, count in sorted(activities.items())}
                for role, activities in sorted(counts.items())}
