"""Runs the recorded load on an existing cluster while the operator injects faults.

The faults must end by themselves. It then verifies the promises, and deletes its volumes.
"""

import argparse
import itertools
import time
from pathlib import Path

from harness.cluster import Cluster
from promises.history import SUCCEEDED, VolumeHistory
from promises.nbd_client import Command
from promises.volume_load import LoadOptions
from promises.workload import run_workload

MIN_REPORTED_STALL_SECONDS = 0.5


def print_write_stalls(name: str, volume: VolumeHistory) -> None:
    """Prints the Unix time and the length of each long interval without an acknowledged write."""
    unix_offset = time.time() - time.monotonic()
    end_times = sorted(request.end_time for request in volume.get_requests()
                       if request.command == Command.WRITE and request.outcome == SUCCEEDED)
    print(f"write stalls of {name}:", *(
        f"{previous + unix_offset:.1f}+{following - previous:.1f}s"
        for previous, following in itertools.pairwise(end_times)
        if following - previous >= MIN_REPORTED_STALL_SECONDS))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the client.toml of an empty cluster")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--requests-per-second", type=float, help="for each volume",
                        default=LoadOptions.requests_per_second)
    arguments = parser.parse_args()
    options = LoadOptions(requests_per_second=arguments.requests_per_second)
    name_prefix = f"check{time.time():.0f}-"
    with run_workload(Cluster(arguments.directory), options, name_prefix) as workload:
        time.sleep(arguments.seconds)
    for name, volume in workload.history.volumes.items():
        print_write_stalls(name, volume)
    workload.delete_volumes()
    print("passed")


if __name__ == "__main__":
    main()
