"""The parts of bench/fleet that run on each machine."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import Cluster
from .history import Snapshot, check_snapshot, read_export, read_history
from .load import Figures, run_bench
from .machine_time import sample_machine
from .usage import read_cpu_seconds, read_memory_bytes

USAGE_FILE_NAME = "usage.jsonl"
SAMPLE_INTERVAL_SECONDS = 5
COMMAND_TIMEOUT = "--timeout=300"
READER_THREAD_COUNT = 16
INTERVALS_PER_SECOND = 4  # In the timeline of `caldera bench`.


def read_host_roles(inventory: Path, host: str) -> dict[str, str]:
    """Returns the role of each node of `host`, by name."""
    text = inventory.read_text("utf-8-sig")
    lines = (line.partition("#")[0].split() for line in text.splitlines())
    roles = {words[0]: words[1] for words in lines
             if len(words) >= 3 and words[2].rpartition(":")[0] == host}
    if not roles:
        raise ValueError(f"{inventory} has no node on host {host!r}")
    return roles


def sample_usage(pids_by_role: Sequence[tuple[str, int]]) -> Figures:
    """All values but the time, the core count and the memory are cumulative."""
    cpu_seconds: Counter[str] = Counter()
    memory_mib: Counter[str] = Counter()
    for role, pid in pids_by_role:
        cpu_seconds.update({role: read_cpu_seconds(pid)})
        memory_mib[role] = max(memory_mib[role], read_memory_bytes(pid, "VmRSS") // 2**20)
    return {"time": round(time.time(), 2), "core_count": os.cpu_count(), "memory_mib": memory_mib,
            "cpu_seconds": {role: round(value, 2) for role, value in cpu_seconds.items()},
            **sample_machine()}


def serve_host(cluster: Cluster, inventory: Path, host: str, output_directory: Path) -> None:
    """Runs the nodes of `host` until SIGTERM, or until all of them have exited."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    processes = []
    try:
        for name, role in read_host_roles(inventory, host).items():
            config = cluster.directory / "hosts" / host / f"{name}.toml"
            with open(output_directory / f"{name}.log", "a") as log:
                processes.append((role, subprocess.Popen(
                    [cluster.binary, "run", role, "--config", config], stdout=log, stderr=log)))
        with open(output_directory / USAGE_FILE_NAME, "a") as samples:
            while pids := [(role, process.pid) for role, process in processes
                           if process.poll() is None]:
                print(json.dumps(sample_usage(pids), separators=(",", ":")), file=samples,
                      flush=True)
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        raise RuntimeError(f"all nodes of {host} have exited: see {output_directory}/*.log")
    finally:
        for _, process in processes:
            process.terminate()
        for _, process in processes:
            process.wait()


def get_volume_name(gateway: str, index: int) -> str:
    return f"{gateway}-volume{index}"


def prepare_volumes(cluster: Cluster, arguments: argparse.Namespace) -> list[str]:
    """Returns the URIs of the gateway's volumes, which the first call creates."""
    path = arguments.state_directory / f"{arguments.gateway}.uris"
    if not path.exists():
        names = [get_volume_name(arguments.gateway, index) for index in range(arguments.volumes)]
        cluster.run("volume", "create", *names, "--size", arguments.volume_size,
                    "--for-gateway", arguments.gateway, COMMAND_TIMEOUT)
        uris = cluster.run("volume", "attach", *names, "--gateway", arguments.gateway,
                           COMMAND_TIMEOUT)
        path.touch(mode=0o600)
        path.write_text(uris)
    return list(path.read_text().split())


def condense_timeline(timeline: list[Figures]) -> list[list[float]]:
    """Returns the operation count, the write p99 and the longest write of each second, in ms."""
    seconds = [timeline[start:start + INTERVALS_PER_SECOND]
               for start in range(0, len(timeline), INTERVALS_PER_SECOND)]
    return [[sum(interval["reads"]["count"] + interval["writes"]["count"] for interval in second),
             *(round(max(interval["writes"][key] for interval in second), 1)
               for key in ("p99_ms", "max_ms"))] for second in seconds]


def load_gateway(cluster: Cluster, arguments: argparse.Namespace, options: Sequence[str]) -> None:
    """Writes RUN.GATEWAY.json. It holds an error until the load has succeeded."""
    path = arguments.output / f"{arguments.run}.{arguments.gateway}.json"
    path.write_text(json.dumps({"error": "the load has not finished"}))
    step_times = [("creation", time.time())]

    def record_step(step: str) -> None:
        step_times.append((step, time.time()))

    try:
        arguments.state_directory.mkdir(parents=True, exist_ok=True)
        uris = prepare_volumes(cluster, arguments)
        record_step("wait")
        time.sleep(max(arguments.start_time - time.time(), 0))
        record_step("connection")
        prefix = arguments.state_directory / arguments.gateway
        phases = run_bench(cluster.binary, uris, [
            *options, f"--state={prefix}.state", f"--history={prefix}.{arguments.run}.history"],
            record_step)
        record_step("exit")
    except (RuntimeError, subprocess.CalledProcessError) as error:
        path.write_text(json.dumps({"error": str(error)[-500:]}))
        raise
    start_times = [start_time for step, start_time in step_times if step == "measurement"]
    path.write_text(json.dumps({"volume_count": len(uris), "step_times": step_times, "phases": [
        phase | {"gateway": arguments.gateway, "start_time": start_time,
                 "timeline": condense_timeline(phase["timeline"])}
        for phase, start_time in zip(phases, start_times)]}, separators=(",", ":")))


def check_gateway_snapshots(cluster: Cluster, arguments: argparse.Namespace) -> int:
    """Compares the snapshots with the writes of all runs. Returns how many it has checked."""
    writes = defaultdict(list)
    for path in arguments.state_directory.glob(f"{arguments.gateway}.*.history"):
        for write in read_history(path):
            if write.export_index % arguments.stride == 0:
                writes[write.export_index].append(write)
    if not writes:
        raise ValueError(f"{arguments.state_directory} has no history of {arguments.gateway}")
    boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    snapshot = Snapshot(arguments.snapshot,
                        int((arguments.request_time - arguments.clock_error - boot_time) * 1e9),
                        int((arguments.completion_time + arguments.clock_error - boot_time) * 1e9))
    names = [f"{get_volume_name(arguments.gateway, index)}@{snapshot.name}" for index in writes]
    uris = cluster.run("snapshot", "attach", *names, "--gateway", arguments.gateway,
                       COMMAND_TIMEOUT).split()

    def find_violation(index: int, name: str, uri: str) -> str | None:
        problem = check_snapshot(snapshot, read_export(uri), writes[index])
        return problem and f"{name}: {problem}"

    try:
        with ThreadPoolExecutor(READER_THREAD_COUNT) as executor:
            violations = list(filter(None, executor.map(find_violation, writes, names, uris)))
    finally:
        cluster.run("snapshot", "detach", *names, COMMAND_TIMEOUT)
    if violations:
        raise RuntimeError(f"{len(violations)} of {len(writes)} snapshots are wrong:\n"
                           + "\n".join(violations))
    return len(writes)
