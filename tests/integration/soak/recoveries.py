"""Checks management changes and metadata recoveries against a model. Arguments: SEED SECONDS.

Odd seeds resume reclamation between recoveries. RELEASE=0.3.0 starts with that release, and
INTERRUPT=1 kills the first attempt of each recovery.
"""
import contextlib
import copy
import json
import os
import random
import struct
import subprocess
import sys
import time

import harness.metadata_node
from conftest import create_directory
from harness.client import Client
from harness.cluster import BINARY, Cluster
from harness.releases import RELEASE_DIRECTORY
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import wait_until
from soak.support import (
    SHARD_1,
    SHARD_2,
    SHARD_NAMES,
    START_TIME,
    add_second_shard,
    log_message,
    log_status,
    run_shard_nodes,
)

seed, duration = int(sys.argv[1]), int(sys.argv[2])
generator = random.Random(seed)
resumes = seed % 2 == 1
UNIT, UNIT_COUNT = 32768, 32
MAIN_NAMES = [f"metadata-{index}" for index in range(3)]
NODE_NAMES = {1: MAIN_NAMES, 2: SHARD_NAMES}
PLACEMENT = {1: SHARD_1, 2: SHARD_2}
# A unit is (tag, pins that it is inherited through).
model = {shard: {"volumes": {}, "pins": set()} for shard in (1, 2)}
counter = 0
failures = []


def allocate_id():
    global counter
    counter += 1
    return counter


def encode_unit(tag):
    return struct.pack("<Q", tag) * (UNIT // 8)


def record_failure(*values):
    failures.append(values)
    log_message("FAILURE", *values)


release = os.environ.get("RELEASE")
harness.metadata_node.BINARY = first_binary = (
    RELEASE_DIRECTORY / release / "caldera" if release else BINARY
)


def main():  # noqa: C901
    global model
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as shard_stack:
        cluster = Cluster(stack.enter_context(create_directory()), first_binary)
        stack.callback(cluster.stop_all)
        cluster.start_all(
            **SMALL_CLUSTER
            | {"gateways": 2, "write_buffer": "16M", "disk_size": "64M", "storage_nodes": 12}
        )

        def run_command(*arguments):
            return cluster.run(*arguments, "--timeout", 60)

        shard_stack.enter_context(run_shard_nodes(cluster))
        add_second_shard(cluster)

        def list_volumes():
            return [
                (shard, volume_name, versions)
                for shard in model
                for volume_name, versions in model[shard]["volumes"].items()
            ]

        def modify_volume():
            volumes = list_volumes()
            action = (
                generator.choice(
                    (
                        "write write write write snapshot snapshot clone clone clone flatten "
                        "delete unsnapshot rollback rename create "
                    ).split()
                )
                if volumes
                else "create"
            )
            if action in ("create", "clone") and len(volumes) > 7:
                action = "delete"
            if action == "create":
                shard, volume_name = generator.choice((1, 2)), f"v{allocate_id()}"
                run_command(
                    "volume", "create", volume_name, "--size", UNIT * UNIT_COUNT, *PLACEMENT[shard]
                )
                model[shard]["volumes"][volume_name] = {"": [(0, ())] * UNIT_COUNT}
                return f"create {volume_name}/{shard}"
            shard, volume_name, versions = generator.choice(volumes)
            snapshots = [key for key in versions if key]
            if action in ("clone", "unsnapshot", "rollback") and not snapshots:
                action = "snapshot"
            key = generator.choice(snapshots) if snapshots else ""
            if action == "write":
                client = Client(cluster.attach(volume_name))
                for _ in range(generator.randrange(1, 5)):
                    length = generator.choice((1, 1, 2, 10))
                    first = generator.randrange(UNIT_COUNT - length + 1)
                    tags = (
                        [0] * length
                        if generator.random() < 0.2
                        else [allocate_id() for _ in range(length)]
                    )
                    cookie = (
                        client.begin_write(first * UNIT, b"".join(map(encode_unit, tags)))
                        if tags[0]
                        else client.handle.aio_trim(length * UNIT, first * UNIT)
                    )
                    outcome = get_outcome(client, cookie, 60)
                    if outcome != "ok":
                        log_status(cluster)
                        raise AssertionError(f"write {volume_name}: {outcome}")
                    versions[""][first:first + length] = [(tag, ()) for tag in tags]
                client.disconnect()
            elif action == "snapshot":
                key = f"s{allocate_id()}"
                run_command("snapshot", "create", f"{volume_name}@{key}")
                versions[key] = list(versions[""])
            elif action == "clone":
                clone_shard, clone = (
                    generator.choice((shard, 3 - shard, 3 - shard)),
                    f"v{allocate_id()}",
                )
                run_command(
                    "volume", "clone", f"{volume_name}@{key}", clone, *PLACEMENT[clone_shard]
                )
                model[shard]["pins"].add(clone)
                model[clone_shard]["volumes"][clone] = {
                    "": [(tag, pins + ((shard, clone),)) for tag, pins in versions[key]]
                }
                key += f" {clone}/{clone_shard}"
            elif action == "flatten":
                cluster.run("volume", "flatten", volume_name, expected_status=None)
            elif action == "delete":
                run_command("volume", "detach", volume_name, "--force")
                run_command("volume", "delete", volume_name, "--yes")
                del model[shard]["volumes"][volume_name]
            elif action == "unsnapshot":
                run_command("snapshot", "delete", f"{volume_name}@{key}", "--yes")
                del versions[key]
            elif action == "rollback":
                run_command("volume", "detach", volume_name, "--force")
                run_command("snapshot", "rollback", f"{volume_name}@{key}", "--yes")
                versions[""] = list(versions[key])
            elif action == "rename":
                key = f"v{allocate_id()}"
                run_command("volume", "rename", volume_name, key)
                model[shard]["volumes"][key] = model[shard]["volumes"].pop(volume_name)
            return f"{action} {volume_name} {key}"

        def verify_contents(label, allows_loss):
            actual = {versions["name"] for versions in cluster.run_json("volume", "list")}
            assert actual == {volume_name for _, volume_name, _ in list_volumes()}, (
                actual,
                [volume_name for _, volume_name, _ in list_volumes()],
            )
            lost = set()
            for shard, volume_name, versions in list_volumes():
                for key, units in versions.items():
                    name = f"{volume_name}@{key}" if key else volume_name
                    client = Client(cluster.attach(name))
                    reads = [client.begin_read(index * UNIT, UNIT) for index in range(UNIT_COUNT)]
                    unexpected = []
                    for index, ((cookie, data), (tag, pins)) in enumerate(zip(reads, units)):
                        outcome = get_outcome(client, cookie, 40)
                        if outcome == "ok":
                            if data != encode_unit(tag):
                                record_failure(
                                    label, "WRONG DATA", name, index, tag, pins, bytes(data[:8])
                                )
                        elif outcome == "EIO":
                            lost.add((name, index))
                            if all(clone in model[pin_shard]["pins"] for pin_shard, clone in pins):
                                if not allows_loss:
                                    unexpected.append((index, tag, pins))
                                units[index] = (tag, pins + ((1, "lost"),))
                        else:
                            log_status(cluster)
                            raise AssertionError(f"read {name} {index}: {outcome}")
                    if unexpected:
                        record_failure(label, "unexpected EIO", name, unexpected[:3])
                    del client
                    if key:
                        run_command("snapshot", "detach", name)
            result = cluster.run("check", "--json", expected_status=None)
            if not result.stdout:
                record_failure(label, "check", result.stderr)
                return lost
            report = json.loads(result.stdout)
            listed = {
                (disk["volume"] + (f"@{disk['snapshot']}" if disk["snapshot"] else ""), index)
                for disk in report["unreadable_disks"]
                for extent in disk["ranges"]
                for index in range(
                    extent["offset"] // UNIT, (extent["offset"] + extent["length"] - 1) // UNIT + 1
                )
            }
            if listed != lost:
                record_failure(
                    label,
                    "check omits",
                    {volume_name for volume_name, _ in lost - listed},
                    "adds",
                    {volume_name for volume_name, _ in listed - lost},
                    report.get("problems"),
                )
            log_message(label, "verified; lost units:", len(lost))
            return lost

        def stop_nodes(shard):
            cluster.kill_nodes(*MAIN_NAMES) if shard == 1 else shard_stack.close()

        def start_nodes(shard):
            cluster.start_nodes(*MAIN_NAMES) if shard == 1 else shard_stack.enter_context(
                run_shard_nodes(cluster)
            )

        def copy_disk(source, destination):
            subprocess.run(["cp", "--sparse=always", source, destination], check=True)

        backups, copies = [], {1: [], 2: []}

        def create_backup():
            path = cluster.directory / f"b{allocate_id()}"
            run_command("metadata", "backup", path)
            backups.append((path, copy.deepcopy(model)))
            log_message("backup", path.name)

        if release:
            log_message([modify_volume() for _ in range(40)])
            names = cluster.get_node_names() + ["shard"]
            generator.shuffle(names)
            for name in names:
                cluster.binary = harness.metadata_node.BINARY = BINARY
                if name == "shard":
                    stop_nodes(2)
                    start_nodes(2)
                else:
                    cluster.kill_nodes(name)
                    cluster.start_nodes(name)
                    run_command("node", "wait", name)
                cluster.binary = generator.choice((BINARY, first_binary))
                log_message(name, [modify_volume() for _ in range(3)])
            cluster.binary = first_binary
        create_backup()
        cluster.binary = BINARY
        if release:
            verify_contents("upgraded", False)
            generator.random() < 0.5 and run_command("cluster", "finalize-upgrade", "--yes")
        if not resumes or release:
            run_command("metadata", "restore", backups[0][0], "--yes")
        if release:
            cluster.restart_gateways()
            verify_contents("old backup", True)
        backups.clear()
        while time.monotonic() - START_TIME < duration and not failures:
            log_message([modify_volume() for _ in range(generator.randrange(4, 14))])
            create_backup()
            log_message([modify_volume() for _ in range(generator.randrange(1, 8))])
            time.sleep(generator.choice((0, 0, 1, 3)))
            if generator.random() < 0.3:
                verify_contents("before", False)
            path, state = generator.choice(backups[-3:])
            is_restore = generator.random() < 0.25
            shards = generator.choice(([1], [2], [2], [1, 2]) + (([],) if is_restore else ()))
            for shard in shards:
                stop_nodes(shard)
            for shard in shards:
                suffix = f"copy{allocate_id()}"
                for volume_name in NODE_NAMES[shard]:
                    copy_disk(
                        cluster.directory / volume_name / "disk",
                        cluster.directory / f"{volume_name}.{suffix}",
                    )
                    (cluster.directory / volume_name / "disk").unlink()
                saved = (suffix, copy.deepcopy(model[shard]))
                if copies[shard] and generator.random() < 0.65:
                    source, old = generator.choice(copies[shard][-2:])
                    model[shard] = copy.deepcopy(old)
                    for volume_name in NODE_NAMES[shard]:
                        copy_disk(
                            cluster.directory / f"{volume_name}.{source}",
                            cluster.directory / volume_name / "disk",
                        )
                else:
                    source = "blank"
                    model[shard] = copy.deepcopy(state[shard])
                copies[shard].append(saved)
                log_message("shard", shard, "saved as", suffix, "starts on", source)
            if generator.random() < 0.3:
                names = cluster.get_node_names("storage")
                log_message("storage restart")
                cluster.kill_nodes(*names)
                cluster.start_nodes(*names)
            for shard in shards:
                start_nodes(shard)
            time.sleep(generator.choice((3, 5)))
            if is_restore:
                model = copy.deepcopy(state)
            if os.environ.get("INTERRUPT"):
                command = subprocess.Popen(
                    [
                        BINARY,
                        "--config",
                        cluster.directory / "client.toml",
                        "metadata",
                        *(("restore", path) if is_restore else ("force-quorum", "--backup", path)),
                        "--yes",
                    ],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.PIPE,
                )
                command.stderr.readline()
                delay = generator.choice((0.005, 0.01, 0.02, 0.04, 0.1, 0.4, 1))
                time.sleep(delay)
                command.kill()
                command.wait()
                victim = generator.choice((0, 1, 2, *MAIN_NAMES))
                log_message("interrupted", delay, victim)
                if victim in (1, 2):
                    stop_nodes(victim)
                    start_nodes(victim)
                elif victim:
                    cluster.kill_nodes(victim)
                    cluster.start_nodes(victim)
                time.sleep(generator.choice((0, 3)))
            for attempt in range(3):
                result = cluster.run(
                    "metadata",
                    *(("restore", path) if is_restore else ("force-quorum", "--backup", path)),
                    "--yes",
                    "--json",
                    "--timeout",
                    50,
                    expected_status=None,
                )
                if result.returncode == 0:
                    break
                log_message("RECOVERY ERROR", result.stderr[-400:])
                log_status(cluster)
            plan = json.loads(result.stdout)
            log_message(
                "restore" if is_restore else "force",
                path.name,
                plan["generation"],
                [(g["id"], g["source"]) for g in plan["groups"]],
            )
            # A backup takes precedence over disks of an earlier generation.
            for group in plan["groups"]:
                if group["id"] and group["source"] == "backup":
                    model[group["id"]] = copy.deepcopy(state[group["id"]])
            if resumes:
                cluster.restart_gateways()  # Their caches can hold reclaimed blocks.
            lost = verify_contents("recovered", resumes)
            if resumes and generator.random() < 0.5:
                run_command("metadata", "resume-reclamation", "--yes")
                time.sleep(4)
                cluster.restart_gateways()
                if later := verify_contents("resumed", False) - lost:
                    record_failure("lost after resume", later)
        lost = verify_contents("final", False)
        run_command("metadata", "resume-reclamation", "--yes")
        time.sleep(8)
        cluster.restart_gateways()
        if later := verify_contents("resumed", False) - lost:
            record_failure("lost after resume", later)
        if list_volumes():
            cluster.delete_all_volumes()
        try:
            wait_until(
                lambda: cluster.get_status()["health"] == "ok"
                and not cluster.run_json("volume", "usage"),
                "cleanup",
                45,
            )
        except AssertionError:
            log_status(cluster)
            record_failure("cleanup", cluster.run_json("volume", "usage"))
    log_message("failures:", len(failures))
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
