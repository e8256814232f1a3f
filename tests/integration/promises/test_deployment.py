"""`caldera cluster init` and bench/fleet run a cluster that keeps the promises."""

import contextlib
import json
import random
import subprocess
import time

from harness.cluster import BINARY, REPOSITORY_DIRECTORY, Cluster, run_caldera
from harness.load import run_tool
from promises.volume_load import LoadOptions
from promises.workload import run_workload

FLEET = REPOSITORY_DIRECTORY / "bench/fleet"


def test_generated_cluster_serves_volumes(scratch_directory):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    roles = ["metadata"] * 3 + ["storage"] * 11 + ["gateway"] * 2 + ["worker"]
    settings = {"metadata": "data_dir=data shard_count=2", "storage": "data_dir=data disk_size=96M",
                "gateway": "nbd_address={host}:10810 thread_count=1", "worker": ""}
    nodes = [(f"{role}-{index}", role, f"{network}.{index}") for index, role in enumerate(roles, 1)]
    inventory = "".join(f"{name} {role} {host}:7500 {settings[role].format(host=host)}\n"
                        for name, role, host in nodes)
    inventory_path = scratch_directory / "inventory"
    inventory_path.write_text(inventory)
    run_caldera("cluster", "init", inventory_path, "--dir", scratch_directory)
    outputs = {host: scratch_directory / "outputs" / host for _, _, host in nodes}

    def get_options(host):
        return ["--binary", BINARY, "--directory", scratch_directory, "--output", outputs[host]]

    with contextlib.ExitStack() as stack:
        for host in outputs:
            process = subprocess.Popen([FLEET, "serve", inventory_path, host, *get_options(host)])
            stack.enter_context(process)
            stack.callback(process.terminate)
        cluster = Cluster(scratch_directory)
        cluster.run("cluster", "wait", inventory_path)
        with run_workload(cluster, LoadOptions(has_other_load=True)) as workload:
            for name, host in [(name, host) for name, role, host in nodes if role == "gateway"]:
                run_tool(FLEET, "load", "first", name, *get_options(host), "--volumes=2",
                         "--volume-size=1M", "--state-directory", scratch_directory / "state",
                         "--preset=main", "--rate=200", "--warmup=0", "--duration=1")
            request_time = time.time()
            workload.snapshot_all_volumes("midnight")
        check_command = [FLEET, "check-snapshot", "--binary", BINARY, "--directory",
                         scratch_directory, "--state-directory", scratch_directory / "state",
                         "midnight", name]
        assert run_tool(*check_command, request_time, time.time()) == "correct snapshots: 2\n"
        # The snapshots hold writes that were sent after Unix time 1.
        assert "2 of 2 snapshots are wrong" in subprocess.run(
            [*check_command, "0", "1"], capture_output=True, text=True).stderr
        cluster.wait_until_consistent()
    [figures] = json.loads(run_tool(FLEET, "report", "first", *outputs.values(), "--json"))
    assert (figures["volume_count"], figures["unverified_read_count"]) == (4, 0)
    assert figures["operations_per_second"] > 0


def test_report_counts_the_seconds_that_all_generators_share(scratch_directory):
    latencies = {"p50_ms": 1, "p99_ms": 1, "max_ms": 1}
    # Each generator is three times as fast while the other one is idle.
    for start_time, counts in ((0, [300] * 5 + [100] * 5), (5, [100] * 5 + [300] * 5)):
        phase = {"start_time": start_time, "seconds": 10, "operations_per_second": 200,
                 "gateway": f"gateway-{start_time}",
                 "target_rate": None, "unverified_read_count": 0, "writes": latencies,
                 "reads": latencies, "timeline": [[count, 1, 1] for count in counts]}
        (scratch_directory / f"peak.gateway-{start_time}.json").write_text(
            json.dumps({"volume_count": 1, "phases": [phase],
                        "step_times": [["prefill", -1], ["measurement", start_time]]}))
    [figures] = json.loads(run_tool(FLEET, "report", "peak", scratch_directory, "--json"))
    assert (figures["operations_per_second"], figures["common_operations_per_second"]) == (400, 200)
    assert figures["step_seconds"] == {"prefill": {"min": 1, "p50": 1, "p90": 1, "max": 6}}
