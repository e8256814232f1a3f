"""`caldera cluster init` produces a cluster that keeps the promises."""

import contextlib
import random
import subprocess

from harness.cluster import BINARY, Cluster, run_caldera
from promises.workload import run_workload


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
    with contextlib.ExitStack() as stack:
        for name, role, host in nodes:
            config = scratch_directory / "hosts" / host / f"{name}.toml"
            process = subprocess.Popen([BINARY, "run", role, "--config", config])
            stack.enter_context(process)
            stack.callback(process.kill)
        cluster = Cluster(scratch_directory)
        cluster.run("cluster", "wait", inventory_path)
        with run_workload(cluster):
            pass
