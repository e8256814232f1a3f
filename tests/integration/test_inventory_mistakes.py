"""Inventories as operators type and edit them."""

import json
import re
import subprocess
import tomllib
from pathlib import Path

import pytest

from harness.cluster import BINARY, REPOSITORY_DIRECTORY, run_caldera
from harness.deployment import run_deployment

EXAMPLE = (REPOSITORY_DIRECTORY / "deploy/example.inventory").read_text()


def append_to_lines(prefix, suffix):
    return "".join(line + suffix * line.startswith(prefix) + "\n" for line in EXAMPLE.splitlines())


def write_inventory(directory, inventory):
    """Returns the arguments of `cluster init` and `cluster join`."""
    (directory / "inventory").write_text(inventory)
    return [directory / "inventory", "--dir", directory / "cluster", "--json"]


def set_first_storage_rack(text):
    return EXAMPLE.replace("1.1:7400   rack=rack-a", f"1.1:7400 rack={text}")


def test_inventory_of_the_benchmarks_works_as_typed(scratch_directory):
    manual = (REPOSITORY_DIRECTORY / "bench/README.md").read_text()
    (commands,) = (block for block in re.findall(r"(?s)```sh\n(.*?)```", manual)
                   if "cluster init" in block)

    subprocess.run(["bash", "-ec", 'caldera() { "$0" "$@"; }\n' + commands, BINARY],
                   cwd=scratch_directory, check=True)

    assert len(list(scratch_directory.glob("cluster/hosts/*/*.toml"))) == 37


@pytest.mark.parametrize("hosts", ["10.0.1.010", "a.example,10.0.120", "a.example,"])
def test_certificate_is_not_issued_for_a_malformed_host(scratch_directory, hosts):
    result = run_caldera("credentials", "create", "gateway-0", "--hosts", hosts,
                         "--dir", scratch_directory, expected_status=2)
    assert f'"{hosts.split(",")[-1]}"' in result.stderr
    assert not list(scratch_directory.iterdir())


@pytest.mark.parametrize("rack", ["rack-a,", "rack-a;", "rack-a#new"])
def test_punctuation_in_a_value_needs_quotes(scratch_directory, rack):
    arguments = write_inventory(scratch_directory, set_first_storage_rack(rack))
    assert "rack=rack-a" in run_caldera("cluster", "init", *arguments, expected_status=2).stderr
    write_inventory(scratch_directory, set_first_storage_rack(f"'{rack}'"))
    run_caldera("cluster", "init", *arguments)


def test_shard_count_of_one_line_applies_to_every_metadata_node(scratch_directory):
    arguments = write_inventory(scratch_directory, append_to_lines("metadata-1", " shard_count=1"))
    nodes = json.loads(run_caldera("cluster", "init", *arguments).stdout)
    assert {tomllib.loads(Path(node["config"]).read_text()).get("shard_count")
            for node in nodes if node["role"] == "metadata"} == {1}


def test_different_shard_counts_are_refused(scratch_directory):
    inventory = append_to_lines("metadata-", " shard_count=1").replace("count=1", "count=2", 1)
    arguments = write_inventory(scratch_directory, inventory)
    assert "shard_count" in run_caldera("cluster", "init", *arguments, expected_status=2).stderr
    assert not (scratch_directory / "cluster").exists()


def test_cluster_wait_requires_the_address_of_the_inventory(scratch_directory):
    with run_deployment(scratch_directory) as cluster:
        for role, count in {"metadata": 3, "storage": 11, "gateway": 1, "worker": 1}.items():
            cluster.append_nodes(role, count)
        inventory = cluster.inventory_path.read_text().replace("96M", "16M")
        cluster.inventory_path.write_text(inventory)
        cluster.deploy_inventory("init")
        cluster.inventory_path.write_text(inventory.replace(".4:7500", ".200:7500"))

        result = cluster.run("cluster", "wait", cluster.inventory_path, "--timeout", 10,
                             expected_status=1)
        assert f"storage-0 at {cluster.network}.200:7500" in result.stderr


@pytest.mark.parametrize("failure", ["file", "stdout"])
def test_repeated_join_lists_the_changes_of_a_failed_one(scratch_directory, failure):
    run_caldera("cluster", "init", *write_inventory(scratch_directory, EXAMPLE))
    command = ["cluster", "join", *write_inventory(
        scratch_directory, set_first_storage_rack("rack-e")
        + "worker-2 worker 10.0.2.3:7401\nworker-3 worker 10.0.2.4:7401\n")]
    if failure == "file":
        conflicting_file = scratch_directory / "cluster/hosts/10.0.2.4"
        conflicting_file.touch()  # Fails the last write, as a full file system does.
        run_caldera(*command, expected_status=1)
        conflicting_file.unlink()
    else:
        with open("/dev/full", "w") as output:
            assert subprocess.run([BINARY, *command], stdout=output).returncode == 1

    nodes = json.loads(run_caldera(*command).stdout)
    assert {node["name"]: node["new"] for node in nodes} == {"storage-0": False, "worker-2": True,
                                                             "worker-3": True}
    assert json.loads(run_caldera(*command).stdout) == []
