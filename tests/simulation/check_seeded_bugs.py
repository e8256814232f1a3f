#!/usr/bin/python3
"""Shows that the simulation's checks can fail.

Inserts one bug at a time into a copy of the sources in build/seeded-bugs, and runs seeds until one
fails that passes without the bug. Exits with status 1 if a bug is not detected, or if its source
text no longer exists.
"""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parents[2]
COPY = REPOSITORY / "build" / "seeded-bugs"
EXECUTABLE = COPY / "build/release/cluster_simulation"
BASELINE_EXECUTABLE = COPY / "baseline_simulation"
SEEDS_PER_BATCH = 50
# Unlike a compiler flag, this keeps the ccache entries of the other files valid.
DISABLE_WARNINGS = '#pragma clang diagnostic ignored "-Weverything"\n'


class Bug(NamedTuple):
    name: str
    path: str  # Below src/.
    correct_text: str
    faulty_text: str


# Entries with the same name are inserted together, and must have different paths.
BUGS = [
    Bug("acknowledge-on-10-fragments", "gateway/append_attempt.cc",
        "durable_fragments_ |= 1U << fragment_index;",
        "durable_fragments_ |= 1U << fragment_index | 1U << 10;"),
    Bug("no-log-sync", "wal/log.cc",
        "Disk::Command::kDurableWrite", "Disk::Command::kWrite"),
    Bug("no-chunk-sync", "storage/fragment_store.cc",
        "Disk::Durability::kDurable", "Disk::Durability::kVolatile"),
    Bug("no-sync-after-chunk-pieces", "storage/fragment_store.cc",
        "co_await state_->log->get_space().get_disk().sync()", "Status()"),
    Bug("no-checkpoint-sync", "wal/log_checkpoint.cc",
        "CO_RETURN_IF_ERROR(co_await space_.get_disk().sync());", ""),
    Bug("no-epoch-check", "metadata/shard/commit_command.cc",
        "map.epoch != commit.epoch || map.holder != request.get_header().session", "false"),
    Bug("no-read-fencing", "gateway/epoch_confirmation.cc",
        "number_(lease_->session->request_confirmation())", "number_(0)"),
    Bug("delete-above-watermark", "metadata/shard/shard_state.cc",
        "!references.find_object(fragment) &&\n         is_past_watermark(fragment.object)",
        "!references.find_object(fragment)"),
    Bug("destage-across-snapshot", "blockmap/prefix_writer.cc",
        "retained_versions_.emplace_back(version);", ""),
    Bug("destage-without-seal", "gateway/destager.cc",
        "co_await lease.segments.seal_segments();", ""),
    Bug("compact-across-snapshot", "worker/run_merger.cc",
        "retention.versions.push_back(version);", ""),
    Bug("drop-zeros-of-clone", "worker/run_merger.cc",
        "!header.has_parent() && ", ""),
    Bug("vote-from-old-disk", "raft/election.cc",
        "vote->is_recovering ? 0 : 1", "1"),
    Bug("silence-completes-recovery", "raft/election.cc",
        "return find_vote(member) == nullptr && ", "return false && "),
    Bug("no-row-checksum", "chunk/stripe_data.cc",
        "is_intact && is_row_intact(", "is_intact || is_row_intact("),
    Bug("no-connection-fencing", "gateway/ownership_lock.cc",
        "other.serial < successor.serial", "false"),
    Bug("no-release-fence", "gateway/ownership_lock.cc",
        'end_instance_writes(instance, "the instance has been released");', ""),
    Bug("dead-owner-fences-waiter", "gateway/ownership_lock.cc",
        'end_instance_writes(*owner, "another client has begun to wait");', ""),
    Bug("takeover-from-silent-owner", "protocol/ownership.cc",
        "is_rival_connected || !may_take_over(writer)", "is_rival_connected"),
    Bug("no-waiter-fence", "protocol/ownership.cc",
        "fence_instance(waiter);", ""),
    Bug("handover-keeps-lease", "metadata/shard/client_commands.cc",
        "revoke_lease(state, id);", ""),
    Bug("displaced-client-returns", "metadata/shard/attachment_clients.cc",
        "is_client_displaced(displaced, client)", "false"),
    Bug("unlocked-read-modify-write", "gateway/volume_writer.cc",
        "BlockLocks::Mode::kExclusive", "BlockLocks::Mode::kShared"),
    Bug("assume-unknown-commit-applied", "gateway/volume_writer.cc",
        "write.last_version <= write.lease->final_version.value()", "true"),
    Bug("read-released-version", "blockmap/map_view.cc",
        "CO_RETURN_IF_ERROR(check_version_retained(response.header()));", ""),
    Bug("keep-parent-after-flattening", "blockmap/map_view.cc",
        "return get_parent(header) == parent_reference_;", "return true;"),
    Bug("flatten-newest-version", "metadata/shard/mutations.cc",
        "retained.empty() ? map.version : retained.begin()->first", "map.version"),
    Bug("up-before-reconciliation", "metadata/cluster/membership_monitor.cc",
        "node.is_reconciled, request.is_reconciled()", "node.is_reconciled, true"),
    Bug("no-orphan-sweep", "storage/sweeper.cc",
        "return id.shard != shard ||", "return id.shard == shard ||"),
]


def copy_sources():
    for name in ("cmake", "src", "tests"):
        shutil.rmtree(COPY / name, ignore_errors=True)
        shutil.copytree(REPOSITORY / name, COPY / name, copy_function=shutil.copy)
    for name in ("CMakeLists.txt", "CMakePresets.json"):
        shutil.copy(REPOSITORY / name, COPY)
    run_cmake("--preset", "release")


def run_cmake(*arguments):
    subprocess.run(["cmake", *arguments], cwd=COPY, check=True, stdout=subprocess.DEVNULL)


def build_simulation(job_count):
    run_cmake("--build", "--preset", "release", f"-j{job_count}", "--target", "cluster_simulation")


def run_seeds(executable, first_seed, last_seed, job_count):
    """Returns the output line of each seed that fails, by seed."""
    output = subprocess.run(
        [executable, f"--seeds={first_seed}-{last_seed}", f"--jobs={job_count}"],
        capture_output=True, text=True, check=False).stdout
    return {int(line.split()[1]): line for line in output.splitlines() if line.startswith("seed ")}


def find_failure(seed_count, job_count):
    """Describes the first batch with failures that BASELINE_EXECUTABLE lacks, or returns None."""
    build_simulation(job_count)
    for first_seed in range(1, seed_count + 1, SEEDS_PER_BATCH):
        last_seed = first_seed + SEEDS_PER_BATCH - 1
        failures = [line for seed, line in
                    run_seeds(EXECUTABLE, first_seed, last_seed, job_count).items()
                    if not run_seeds(BASELINE_EXECUTABLE, seed, seed, 1)]
        if failures:
            return f"{len(failures)} of {last_seed} seeds failed, such as {failures[0]:.160}"
    return None


def check_bug(name, seed_count, job_count):
    """Returns whether one of the first `seed_count` seeds detects the bug `name`."""
    entries = {COPY / "src" / bug.path: bug for bug in BUGS if bug.name == name}
    sources = {path: path.read_text() for path in entries}
    for path, bug in entries.items():
        if sources[path].count(bug.correct_text) != 1:
            print(f"{name}: {bug.correct_text!r} must occur exactly once in src/{bug.path}")
            return False
    for path, bug in entries.items():
        path.write_text(DISABLE_WARNINGS + sources[path].replace(bug.correct_text, bug.faulty_text))
    failure = find_failure(seed_count, job_count)
    for path, source in sources.items():
        path.write_text(source)
    print(f"{name}: {failure or 'NOT DETECTED'}", flush=True)
    return failure is not None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to insert (default: all)")
    parser.add_argument("--seed-count", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - {bug.name for bug in BUGS}:
        parser.error(f"unknown bugs: {', '.join(sorted(unknown_names))}")
    copy_sources()
    build_simulation(arguments.jobs)
    shutil.copy(EXECUTABLE, BASELINE_EXECUTABLE)
    results = [check_bug(name, arguments.seed_count, arguments.jobs)
               for name in arguments.names or dict.fromkeys(bug.name for bug in BUGS)]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
