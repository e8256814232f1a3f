"""Runs the recorded load on an existing cluster while the operator injects faults.

The faults must end by themselves. It then verifies the promises, and deletes its volumes.
"""

import argparse
import itertools
import secrets
import time
from pathlib import Path

from harness.cluster import Cluster
from promises.history import SUCCEEDED, VolumeHistory
from promises.nbd_client import Command
from promises.request_mix import BURST_REQUEST_COUNT
from promises.volume_load import LoadOptions
from promises.workload import run_workload

MIN_REPORTED_STALL_SECONDS = 0.5
CLONE_PROBABILITY = 0.5


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(monotonic_time - time.monotonic(), 0))


def print_write_stalls(name: str, volume: VolumeHistory, options: LoadOptions) -> None:
    """Prints the Unix time and the length of each long interval without an acknowledged write."""
    min_seconds = MIN_REPORTED_STALL_SECONDS + BURST_REQUEST_COUNT / options.requests_per_second
    unix_offset = time.time() - time.monotonic()
    end_times = sorted(request.end_time for request in volume.get_requests()
                       if request.command == Command.WRITE and request.outcome == SUCCEEDED)
    print(f"write stalls of {name}:", *(
        f"{previous + unix_offset:.1f}+{following - previous:.1f}s"
        for previous, following in itertools.pairwise(end_times)
        if following - previous >= min_seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the cluster's client.toml")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--requests-per-second", type=float, help="for each volume",
                        default=LoadOptions.requests_per_second)
    parser.add_argument("--volumes", type=int, default=LoadOptions.volume_count)
    parser.add_argument("--gateways", nargs="+", default=[], help="default: all")
    parser.add_argument("--other-load", action="store_true",
                        help="the cluster has other volumes, so skip its deep check")
    parser.add_argument("--snapshot-all-after", type=float, metavar="SECONDS",
                        help="also snapshot every volume of the cluster once")
    arguments = parser.parse_args()
    options = LoadOptions(volume_count=arguments.volumes, gateways=tuple(arguments.gateways),
                          requests_per_second=arguments.requests_per_second,
                          clone_probability=CLONE_PROBABILITY, has_other_load=arguments.other_load)
    name_prefix = f"check-{secrets.token_hex(4)}-"
    start_time = time.monotonic()
    with run_workload(Cluster(arguments.directory), options, name_prefix) as workload:
        if arguments.snapshot_all_after is not None:
            sleep_until(start_time + arguments.snapshot_all_after)
            unix_time = time.time()
            creation = workload.snapshot_all_volumes(f"{name_prefix}all")
            print(f"snapshot of all volumes: {unix_time:.1f}"
                  f"+{creation.end_time - creation.start_time:.3f}s", flush=True)
        sleep_until(start_time + arguments.seconds)
    for name, volume in workload.history.volumes.items():
        print_write_stalls(name, volume, options)
    workload.delete_volumes()
    print("passed")


if __name__ == "__main__":
    main()
