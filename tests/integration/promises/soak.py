"""Runs rounds of random faults on one local cluster, and verifies the promises after each round.

The seed selects the faults, but not the timing. The cluster's directory stays after a failure.
"""

import argparse
import contextlib
import itertools
import random
import shutil
import time
from pathlib import Path

from harness.cluster import DEFAULT_OPTIONS, Cluster
from promises import all_features, faults
from promises.full_cluster import fill_cluster
from promises.workload import run_workload

FAULTS_PER_ROUND = 6
ROUNDS_PER_FILL = 2  # On average.
MAX_VICTIM_COUNT = 3
# The longest exceeds the session timeout.
FAULT_SECONDS = (0, 0.2, 1, 2, 4, 7, 13)
RECOVERY_SECONDS = (0, 0.5, 3)


def choose_victims(cluster: Cluster, generator: random.Random, fault: faults.Fault) -> list[str]:
    """Returns up to three nodes of each role, so that no data may be lost."""
    groups = [cluster.get_node_names(role) for role in ("storage", "metadata", "gateway", "worker")]
    groups[1] = generator.choice([groups[1], faults.get_leader_names(cluster)])
    victims = [name for names in generator.sample(groups, generator.randint(1, len(groups)))
               for name in generator.sample(
                   names, generator.randint(1, min(MAX_VICTIM_COUNT, len(names))))]
    if fault in faults.DISK_FAULTS and set(victims).isdisjoint(groups[0] + groups[1]):
        return choose_victims(cluster, generator, fault)  # Gateways and workers have no disk.
    return victims


def inject_fault(cluster: Cluster, generator: random.Random, fault: faults.Fault,
                 names: list[str]) -> None:
    """Half of the time, a transient fault of any number of other nodes overlaps with `fault`."""
    overlapping_faults = [(fault, names)]
    if generator.random() < 0.5:
        others = faults.get_other_names(cluster, names)
        overlapping_faults.append((generator.choice(faults.AVAILABLE_TRANSIENT_FAULTS),
                                   generator.sample(others, generator.randint(1, len(others)))))
    with contextlib.ExitStack() as stack:
        for next_fault, victims in overlapping_faults:
            print(f"{time.strftime('%T')} {next_fault.__name__} {' '.join(victims)}", flush=True)
            stack.enter_context(next_fault(cluster, victims))
            time.sleep(generator.choice(FAULT_SECONDS) / len(overlapping_faults))
    time.sleep(generator.choice(RECOVERY_SECONDS))


def run_round(cluster: Cluster, generator: random.Random, name_prefix: str,
              uses_all_features: bool) -> None:
    """Disks are damaged once, because redundancy is known to be restored only after a round."""
    round_faults = [generator.choice(faults.DISK_FAULTS),
                    *generator.choices(faults.AVAILABLE_TRANSIENT_FAULTS, k=FAULTS_PER_ROUND - 1)]
    generator.shuffle(round_faults)
    full_fault_index = generator.randrange(FAULTS_PER_ROUND * ROUNDS_PER_FILL)
    with (all_features.run_all_features(cluster, generator, name_prefix) if uses_all_features
          else run_workload(cluster, name_prefix=name_prefix)) as workload:
        for index, fault in enumerate(round_faults):
            with contextlib.ExitStack() as stack:
                if uses_all_features and index == full_fault_index:
                    stack.enter_context(fill_cluster(workload))
                    print(f"{time.strftime('%T')} ENOSPC at {workload.get_used_fraction():.0%}")
                inject_fault(cluster, generator, fault, choose_victims(cluster, generator, fault))
    workload.delete_volumes()
    assert not (reports := cluster.get_crash_reports()), "\n".join(reports)
    assert not (names := cluster.get_stopped_node_names()), f"{names} exited"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory that supports direct I/O")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--all-features", action="store_true",
                        help="add TLS, shared attachments, management operations and full disks")
    arguments = parser.parse_args()
    deadline = time.monotonic() + 60 * arguments.minutes
    arguments.directory.mkdir(parents=True)
    cluster = Cluster(arguments.directory.resolve())
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop_all)
        if arguments.all_features:
            cluster.start_all(**DEFAULT_OPTIONS | all_features.CLUSTER_OPTIONS)
            stack.enter_context(all_features.run_tls_gateway_group(cluster))
        else:
            cluster.start_all(**DEFAULT_OPTIONS)
        for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            run_round(cluster, random.Random(f"{arguments.seed} {index}"), f"round{index}-",
                      arguments.all_features)
            print(f"round {index} passed", flush=True)
    shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
