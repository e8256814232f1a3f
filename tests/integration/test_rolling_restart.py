"""`caldera cluster restart`, and the stop permits that it takes."""

import shlex
import sys
from pathlib import Path

from harness.cluster import BINARY, Cluster
from harness.load import (create_populated_volume, repeat_in_background,
                          verify_cached_and_stored_data)
from harness.qemu_disk import open_qemu_disk

# Restarts the nodes of one host, as systemd would, and records the permits at that time.
RESTART_SCRIPT = """
import json, os, select, signal, subprocess, sys
binary, directory, record_directory = sys.argv[1:]
def run(*arguments):
    return subprocess.run([binary, *arguments], check=True, stdout=subprocess.PIPE).stdout
nodes = json.loads(run("--config", directory + "/client.toml", "node", "list", "--json"))
racks = sorted({node["rack"] for node in nodes if node["maintenance_until"]})
for name in os.environ["CALDERA_NODES"].split():
    with open(f"{directory}/run/{name}.pid") as pid_file:
        process = os.pidfd_open(int(pid_file.read().split()[0]))
    signal.pidfd_send_signal(process, signal.SIGTERM)
    select.select([process], [], [])
    run("dev", "start", name, "--dir", directory)
    with open(f"{record_directory}/{name}", "x") as record:
        record.write(" ".join(racks))
"""


def list_reserved_nodes(cluster: Cluster) -> list[str]:
    return [node["name"] for node in cluster.run_json("node", "list") if node["maintenance_until"]]


def test_each_rack_restarts_once_under_its_permit(start_cluster, scratch_directory: Path) -> None:
    cluster = start_cluster(storage_nodes=15, racks=5, metadata_nodes=5, workers=1)
    volume = create_populated_volume(cluster, size="8M")
    old_nodes = cluster.get_nodes()
    command = shlex.join([sys.executable, "-c", RESTART_SCRIPT, str(BINARY),
                          str(cluster.directory), str(scratch_directory)])

    with (open_qemu_disk(volume.uri, volume.contents) as disk,
          repeat_in_background(disk.write_and_verify)):
        cluster.run("cluster", "restart", "--from", "rack-3", "--exec", command)

    expected = {name: f"rack-{int(name.split('-')[1]) % 5}" for name in old_nodes
                if name.startswith(("storage", "metadata")) and int(name.split("-")[1]) % 5 >= 3}
    assert {path.name: path.read_text() for path in scratch_directory.iterdir()} == expected
    new_nodes = cluster.get_nodes()
    assert {name for name, node in new_nodes.items()
            if node["pid"] != old_nodes[name]["pid"]} == set(expected)
    assert not list_reserved_nodes(cluster)
    volume.contents = disk.contents
    verify_cached_and_stored_data(cluster, volume)


def test_restart_stops_at_a_failure_and_keeps_its_permit(start_cluster,
                                                         scratch_directory: Path) -> None:
    cluster = start_cluster(storage_nodes=12, racks=4, metadata_nodes=3, workers=1)
    marker = scratch_directory / "marker"
    for arguments in (["--by", "row"], ["--role", "gateway"]):
        cluster.run("cluster", "restart", "--exec", f"touch {marker}", *arguments,
                    expected_status=2)
    cluster.run("cluster", "restart", "--exec", f"touch {marker}", "--from", "absent",
                expected_status=1)
    refusal = cluster.run("cluster", "restart", "--exec", f"touch {marker}", "--timeout", "10",
                          expected_status=1)
    assert "Writes would stall" in refusal.stderr and not marker.exists()

    failure = cluster.run("cluster", "restart", "--role", "metadata", "--exec", "exit 7",
                          expected_status=1)
    assert '--from "rack-0"' in failure.stderr and "exit status 7" in failure.stderr
    assert list_reserved_nodes(cluster) == ["metadata-0"]
    refusal = cluster.run("node", "safe-to-stop", "metadata-1", "--reserve", "5m",
                          expected_status=1)
    assert "1 of 3 voters" in refusal.stderr
    cluster.run("maintenance", "end", "metadata-0")
    cluster.run("node", "safe-to-stop", "metadata-1", "--reserve", "5m", "--wait")
    assert list_reserved_nodes(cluster) == ["metadata-1"]
