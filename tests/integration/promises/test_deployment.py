"""deploy/generate-configs produces a cluster that keeps the promises."""

import contextlib
import random
import subprocess

import pytest

from harness.cluster import BINARY, REPOSITORY_DIRECTORY, Cluster
from harness.waiting import wait_until
from promises.workload import run_workload

GENERATOR = REPOSITORY_DIRECTORY / "deploy/generate-configs"


def generate_configs(inventory, directory):
    (directory / "inventory").write_text(inventory)
    return subprocess.run([GENERATOR, directory / "inventory", directory, "--binary", BINARY],
                          capture_output=True, text=True)


def test_generated_cluster_serves_volumes(scratch_directory):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    roles = ["metadata"] * 3 + ["storage"] * 11 + ["gateway"] * 2 + ["worker"]
    settings = {"metadata": "data_dir=data shard_count=2", "storage": "data_dir=data disk_size=96M",
                "gateway": "nbd_address={host}:10810 thread_count=1", "worker": ""}
    nodes = [(f"{role}-{index}", role, f"{network}.{index}") for index, role in enumerate(roles, 1)]
    inventory = "".join(f"{name} {role} {host}:7500 {settings[role].format(host=host)}\n"
                        for name, role, host in nodes)
    assert generate_configs(inventory, scratch_directory).returncode == 0
    with contextlib.ExitStack() as stack:
        for name, role, host in nodes:
            config = scratch_directory / "hosts" / host / f"{name}.toml"
            process = subprocess.Popen([BINARY, "run", role, "--config", config])
            stack.enter_context(process)
            stack.callback(process.kill)
        cluster = Cluster(scratch_directory)
        wait_until(lambda: len(cluster.run_json("node", "list")) == len(nodes), "nodes register")
        with run_workload(cluster):
            pass


def test_second_run_keeps_credentials(scratch_directory):
    inventory = (REPOSITORY_DIRECTORY / "deploy/example.inventory").read_text()
    assert generate_configs(inventory, scratch_directory).returncode == 0
    credentials = scratch_directory / "hosts/10.0.1.1/storage-0.pem"
    expected = credentials.read_bytes()
    inventory += "worker-1 worker 10.0.2.2:7401\n"
    assert generate_configs(inventory, scratch_directory).returncode == 0
    assert credentials.read_bytes() == expected
    assert (scratch_directory / "hosts/10.0.2.2/worker-1.pem").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("inventory, expected_message", [
    ("a metadata", "inventory:1: line has 2 columns"),
    ("\na disk h:1", "inventory:2: role is 'disk'"),
    ("a metadata h", "address is 'h'"),
    ("../a metadata h:1", "name '../a' is invalid"),
    ("a metadata h:1 rack", "setting is 'rack'"),
    ("a metadata h:1\nb storage h:1", "duplicate name or address: h:1"),
    ("a storage h:1", "no node has the role metadata"),
])
def test_invalid_inventory_is_rejected(scratch_directory, inventory, expected_message):
    result = generate_configs(inventory, scratch_directory)
    assert result.returncode == 1
    assert expected_message in result.stderr
