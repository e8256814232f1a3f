"""The output, exit statuses and errors of docs/cli.md."""

import os
import pty
import subprocess
from datetime import datetime, timezone

import pytest

from harness.client import Client
from harness.cluster import BINARY, GIB, MIB, TIB, run_caldera
from harness.waiting import TIMEOUT_SECONDS

FAILURE = 1
USAGE_ERROR = 2

# The command, its exit status, and a text that its message must contain.
REJECTED_COMMANDS = [
    ("volume create new --size 10X", USAGE_ERROR, "10X"),
    ("volume create new --size 0", USAGE_ERROR, "0"),
    ("volume create new --size 1000", USAGE_ERROR, "1000"),
    ("volume create new --size 99999999T", USAGE_ERROR, "99999999T"),
    ("volume create new", USAGE_ERROR, "--size"),
    ("volume create new bad/name --size 1G", USAGE_ERROR, "bad/name"),
    ("volume create new new --size 1G", USAGE_ERROR, "new"),
    ("volume create new detached --size 1G", FAILURE, "detached"),
    ("volume create new --size 1G --colour", USAGE_ERROR, "--colour"),
    ("volume destroy detached", USAGE_ERROR, "destroy"),
    ("volume info missing", FAILURE, "missing"),
    ("volume attach detached missing", FAILURE, "missing"),
    ("volume attach detached --gateway gateway-9", FAILURE, "gateway-9"),
    ("volume attach detached attached --gateway gateway-1", FAILURE, "gateway-0"),
    ("volume attach attached --gateway gateway-9", FAILURE, "gateway-9"),
    ("volume attach attached --gateway gateway-9 --force", FAILURE, "gateway-9"),
    ("volume move attached --gateway gateway-9", FAILURE, "gateway-9"),
    ("volume move attached detached --gateway gateway-1", FAILURE, "detached"),
    ("volume flatten detached missing", FAILURE, "missing"),
    ("volume detach attached missing", FAILURE, "missing"),
    ("volume resize detached --size 1M", USAGE_ERROR, "1048576"),
    ("volume clone detached@missing new", FAILURE, "missing"),
    ("volume clone detached@base new attached", FAILURE, "attached"),
    ("volume clone detached new", USAGE_ERROR, "detached"),
    ("volume delete detached", USAGE_ERROR, "--yes"),
    ("volume delete detached missing --yes", FAILURE, "missing"),
    ("volume delete detached attached --yes", FAILURE, "'attached'"),
    ("snapshot create detached", USAGE_ERROR, "detached"),
    ("snapshot create detached@new missing@new", FAILURE, "missing"),
    ("snapshot create attached@new detached@base", FAILURE, "base"),
    ("snapshot attach detached@base detached@missing", FAILURE, "missing"),
    ("snapshot list missing", FAILURE, "missing"),
    ("snapshot rollback detached@base", USAGE_ERROR, "--yes"),
    ("snapshot rollback attached@base --yes", FAILURE, "attached"),
    ("snapshot delete detached@base", USAGE_ERROR, "--yes"),
    ("snapshot delete detached@base detached@missing --yes", FAILURE, "missing"),
    ("node drain storage-99 --wait", FAILURE, "storage-99"),
]


@pytest.mark.sanitized
def test_rejected_command_names_the_value_and_changes_nothing(cluster):
    def list_objects():
        return [cluster.run_json(noun, "list") for noun in ("volume", "snapshot")]

    cluster.run("volume", "create", "attached", "detached", "--size", "1G")
    cluster.run("snapshot", "create", "--all", "base")
    cluster.attach("attached", "--gateway", "gateway-0")
    expected_objects = list_objects()

    mismatches = []
    for command, expected_status, expected_text in REJECTED_COMMANDS:
        result = cluster.run(*command.split(), expected_status=None)
        if result.returncode != expected_status or expected_text not in result.stderr:
            mismatches.append(f"{command}: status {result.returncode}: {result.stderr}")
        assert result.stdout == "", command
        assert list_objects() == expected_objects, command
    assert not mismatches, "".join(mismatches)


def test_sizes_follow_qemu_img(cluster):
    sizes = {"4096": 4096, "512M": 512 * MIB, "10G": 10 * GIB, "10g": 10 * GIB,
             "1.5T": 3 * TIB // 2, "10GiB": 10 * GIB, "1.1G": 1_181_116_416}
    for text in sizes:
        cluster.run("volume", "create", text, "--size", text)
    volumes = cluster.run_json("volume", "list")
    assert {volume["name"]: volume["size_bytes"] for volume in volumes} == sizes


def test_volume_commands_print_the_documented_json(cluster):
    assert cluster.run_json("volume", "list") == []
    cluster.run_json("volume", "create", "a", "b", "--size", "1G")
    cluster.run_json("volume", "resize", "b", "--size", "2G")

    attachments = cluster.run_json("volume", "attach", "b", "a", "--gateway", "gateway-1")
    assert [(entry["name"], entry["gateway"], Client(entry["uri"]).size)
            for entry in attachments] == [("b", "gateway-1", 2 * GIB), ("a", "gateway-1", GIB)]

    cluster.run_json("volume", "detach", "a")
    volumes = cluster.run_json("volume", "list")
    assert [(volume["name"], volume["size_bytes"], volume["gateway"])
            for volume in volumes] == [("a", GIB, None), ("b", 2 * GIB, "gateway-1")]
    assert volumes == [cluster.run_json("volume", "info", name) for name in "ab"]

    cluster.run_json("volume", "delete", "a", "--yes")
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["b"]


def test_attach_prints_one_uri_per_line_in_argument_order(cluster):
    sizes = [3, 1, 4, 2]
    for size in sizes:
        cluster.run("volume", "create", f"vm{size}", "--size", size * MIB)
    cluster.run("snapshot", "create", "--all", "base")
    for noun, suffix in (("volume", ""), ("snapshot", "@base")):
        output = cluster.run(noun, "attach", *(f"vm{size}{suffix}" for size in sizes)).stdout
        assert [Client(uri).size // MIB for uri in output.splitlines()] == sizes


def test_snapshot_commands_print_the_documented_json(cluster):
    def list_names(*volume):
        return [f"{entry['volume']}@{entry['name']}"
                for entry in cluster.run_json("snapshot", "list", *volume)]

    cluster.run("volume", "create", "a", "b", "--size", "1G")
    start_time = datetime.now(timezone.utc).replace(microsecond=0)
    cluster.run_json("snapshot", "create", "--all", "first")
    cluster.run_json("snapshot", "create", "b@second")

    assert list_names() == ["a@first", "b@first", "b@second"]
    for entry in cluster.run_json("snapshot", "list"):
        created_at = datetime.fromisoformat(entry["created_at"])
        assert start_time <= created_at <= datetime.now(timezone.utc)
    [attachment] = cluster.run_json("snapshot", "attach", "b@first", "--gateway", "gateway-1")
    assert (attachment["name"], attachment["gateway"]) == ("b@first", "gateway-1")
    cluster.run_json("snapshot", "detach", "b@first")
    cluster.run_json("snapshot", "delete", "b@first", "--yes")
    assert list_names("b") == ["b@second"]


def test_deletion_asks_for_confirmation_on_a_terminal(cluster):
    cluster.run("volume", "create", "vm", "--size", "1G")
    for answer, expected_count in ((b"n\n", 1), (b"y\n", 0)):
        controller, terminal = pty.openpty()
        os.write(controller, answer)
        subprocess.run([BINARY, "volume", "delete", "vm"], stdin=terminal, stderr=terminal,
                       env=os.environ | {"CALDERA_CONFIG": cluster.directory / "client.toml"},
                       timeout=TIMEOUT_SECONDS)
        os.close(terminal)
        os.close(controller)
        assert len(cluster.run_json("volume", "list")) == expected_count


def test_invalid_cluster_option_creates_nothing(scratch_directory):
    directory = scratch_directory / "cluster"
    for option, value in (("--disk-size", "huge"), ("--storage-nodes", "-3"), ("--shards", "0")):
        result = run_caldera("dev", "up", "--dir", directory, f"{option}={value}",
                             expected_status=USAGE_ERROR)
        assert value in result.stderr
        assert not directory.exists()


def test_dev_status_describes_every_node(start_cluster):
    cluster = start_cluster(storage_nodes=12, racks=4, metadata_nodes=3, gateways=1, workers=1)
    nodes = cluster.get_nodes()

    counts = {"storage": 12, "metadata": 3, "gateway": 1, "worker": 1}
    assert {name: node["role"] for name, node in nodes.items()} == {
        f"{role}-{index}": role for role in counts for index in range(counts[role])}
    assert len({node["host"] for node in nodes.values()}) == len(nodes)
    assert len({nodes[name]["rack"] for name in cluster.get_node_names("storage")}) == 4
    for name, node in nodes.items():
        assert node["host"].startswith("127.") and node["pid"]
        assert node["data_dir"] == str(cluster.directory / name)
    assert cluster.get_status()["raw_capacity_bytes"] == 12 * 96 * MIB


def test_dev_up_starts_only_stopped_nodes_at_their_addresses(cluster):
    old_nodes = cluster.get_nodes()
    cluster.kill_nodes("storage-3", "metadata-1")

    cluster.start_all()

    for name, node in cluster.get_nodes().items():
        assert node["pid"] and node["host"] == old_nodes[name]["host"]
        assert (node["pid"] != old_nodes[name]["pid"]) == (name in ("storage-3", "metadata-1"))
    cluster.pause_nodes("worker-0")
    cluster.stop_all()
    assert cluster.get_stopped_node_names() == list(old_nodes)


def test_size_with_a_separate_unit_is_refused(cluster):
    result = cluster.run("volume", "create", "vm", "--size", "512", "G", expected_status=2)
    assert "--size 512G" in result.stderr
    cluster.run("volume", "create", "g", "m", "--size", "512G")
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["g", "m"]
