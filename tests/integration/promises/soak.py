"""Runs rounds of random faults on one local cluster, and verifies the promises after each round.

The seed selects the faults, but not the timing. The cluster's directory stays after a failure.
"""

import argparse
import contextlib
import itertools
import random
import shutil
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.cluster import DEFAULT_OPTIONS, Cluster
from promises import all_features, faults
from promises.commands import run_recovery_commands
from promises.excess_faults import EXCESS_FAULTS
from promises.full_cluster import fill_cluster
from promises.tolerance import AUDITS
from promises.workload import Workload, run_workload

FAULTS_PER_ROUND = 6
ROUNDS_PER_FILL = 2  # On average.
MAX_VICTIM_COUNT = 3
# The longest exceeds the session timeout.
FAULT_SECONDS = (0, 0.2, 1, 2, 4, 7, 13)
RECOVERY_SECONDS = (0, 0.5, 3)
RACK_COUNT = 4
LARGE_DISK_SIZE = "144M"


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


def print_fault(fault: Callable[..., object], names: Sequence[str] = ()) -> None:
    print(f"{time.strftime('%T')} {fault.__name__} {' '.join(names)}", flush=True)


def hold_fault(cluster: Cluster, generator: random.Random, names: list[str]) -> None:
    """Half of the time, a transient fault of any number of other nodes overlaps with it."""
    with contextlib.ExitStack() as stack:
        duration_seconds = generator.choice(FAULT_SECONDS)
        if generator.random() < 0.5:
            time.sleep(duration_seconds / 2)
            others = faults.get_other_names(cluster, names)
            fault = generator.choice(faults.AVAILABLE_TRANSIENT_FAULTS)
            victims = generator.sample(others, generator.randint(1, len(others)))
            print_fault(fault, victims)
            stack.enter_context(fault(cluster, victims))
            duration_seconds = generator.choice(FAULT_SECONDS) / 2
        time.sleep(duration_seconds)


def inject_fault(cluster: Cluster, generator: random.Random, fault: faults.Fault) -> None:
    names = choose_victims(cluster, generator, fault)
    print_fault(fault, names)
    with fault(cluster, names):
        hold_fault(cluster, generator, names)
    time.sleep(generator.choice(RECOVERY_SECONDS))


def finish_round(workload: Workload) -> None:
    workload.delete_volumes()
    assert not (reports := workload.cluster.get_crash_reports()), "\n".join(reports)
    assert not (names := workload.cluster.get_stopped_node_names()), f"{names} exited"


def run_excess_round(cluster: Cluster, generator: random.Random, name_prefix: str) -> None:
    """Injects one fault beyond the fault model, and then audits the status."""
    with run_workload(cluster, name_prefix=name_prefix) as workload:
        with (fill_cluster(workload) if generator.randrange(2 * ROUNDS_PER_FILL) == 0
              else contextlib.nullcontext()):
            print_fault(fault := generator.choice(EXCESS_FAULTS))
            with fault(cluster, generator) as names:
                hold_fault(cluster, generator, names)
        workload.wait_until(
            lambda: cluster.run("check", "--deep", expected_status=None).returncode == 0,
            "no fragment is missing or corrupt")
        print_fault(audit := generator.choice(AUDITS))
        audit(workload, generator)
    finish_round(workload)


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
                    run_recovery_commands(cluster)
                    stack.enter_context(fill_cluster(workload))
                    stack.callback(run_recovery_commands, cluster)
                    print(f"{time.strftime('%T')} ENOSPC at {workload.get_used_fraction():.0%}")
                inject_fault(cluster, generator, fault)
        run_recovery_commands(cluster)
    finish_round(workload)


def start_uneven_cluster(cluster: Cluster) -> None:
    cluster.start_all(**DEFAULT_OPTIONS, racks=RACK_COUNT)
    names = cluster.get_node_names("storage")[:MAX_VICTIM_COUNT]
    with faults.erase_disks(cluster, names):
        for name in names:
            cluster.set_config_value(name, "disk_size", LARGE_DISK_SIZE)
    cluster.wait_until_healthy()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory that supports direct I/O")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    modes = parser.add_mutually_exclusive_group()
    modes.add_argument("--all-features", action="store_true",
                       help="add TLS, shared attachments, management operations and full disks")
    modes.add_argument("--excess-faults", action="store_true",
                       help="exceed the fault model, and inflict what the status tolerates")
    arguments = parser.parse_args()
    deadline = time.monotonic() + 60 * arguments.minutes
    arguments.directory.mkdir(parents=True)
    cluster = Cluster(arguments.directory.resolve())
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.stop_all)
        if arguments.all_features:
            cluster.start_all(**DEFAULT_OPTIONS | all_features.CLUSTER_OPTIONS)
            stack.enter_context(all_features.run_tls_gateway_group(cluster))
        elif arguments.excess_faults:
            start_uneven_cluster(cluster)
        else:
            cluster.start_all(**DEFAULT_OPTIONS)
        for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            generator = random.Random(f"{arguments.seed} {index}")
            if arguments.excess_faults:
                run_excess_round(cluster, generator, f"round{index}-")
            else:
                run_round(cluster, generator, f"round{index}-", arguments.all_features)
            print(f"round {index} passed", flush=True)
    shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
