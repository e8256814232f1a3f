"""The procedures of docs/deployment.md and docs/operations.md."""

import socket
import ssl
import struct
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from harness.api import ApiClient
from harness.cluster import KIB, MIB, REPOSITORY_DIRECTORY, Cluster, run_caldera
from harness.deployment import run_deployment
from harness.load import (create_populated_volume, repeat_in_background,
                          verify_cached_and_stored_data)
from harness.qemu_disk import open_qemu_disk
from harness.waiting import TIMEOUT_SECONDS, wait_until

PAGE_SIZE = 4 * KIB


def get_node(cluster: Cluster, name: str) -> dict[str, Any]:
    return next(node for node in cluster.run_json("node", "list") if node["name"] == name)


def test_operator_adds_drains_and_restarts_nodes_under_load(scratch_directory: Path) -> None:
    with run_deployment(scratch_directory) as cluster:
        cluster.append_nodes("metadata", 3, rack_count=5)
        cluster.append_nodes("storage", 12, rack_count=5)
        cluster.append_nodes("gateway", 1)
        cluster.append_nodes("worker", 1)
        cluster.deploy_inventory("init")
        idle_volume = create_populated_volume(cluster, "idle", "192M")
        volume = create_populated_volume(cluster, "busy", "8M")

        # Without a load, only rebalancing can bring data to the new node.
        cluster.append_nodes("storage", 1, rack_count=5)
        cluster.deploy_inventory("join")
        wait_until(lambda: get_node(cluster, "storage-12")["used_bytes"] > 0,
                   "fragments move without a command")
        assert cluster.run_json("rebalance", "start", "--wait")["imbalance_bytes"] < MIB
        assert get_node(cluster, "storage-12")["used_bytes"] > 12 * MIB

        with (open_qemu_disk(volume.uri, volume.contents) as disk,
              repeat_in_background(disk.write_and_verify)):
            cluster.run("node", "drain", "storage-0", "--wait")
            cluster.stop_nodes("storage-0")
            cluster.run("node", "remove", "storage-0")
            for name in list(cluster.processes):
                cluster.run("node", "safe-to-stop", name, "--wait")
                cluster.stop_nodes(name)
                cluster.start_nodes(name)
                cluster.run("node", "wait", name)

        volume.contents = disk.contents
        verify_cached_and_stored_data(cluster, volume, idle_volume)
        cluster.wait_until_healthy()
        cluster.wait_until_consistent()


def test_metadata_node_is_replaced_through_the_inventory(scratch_directory: Path) -> None:
    with run_deployment(scratch_directory) as cluster:
        for role, count in {"metadata": 3, "storage": 11, "gateway": 1, "worker": 1}.items():
            cluster.append_nodes(role, count)
        cluster.deploy_inventory("init")
        volume = create_populated_volume(cluster, size="8M")
        cluster.stop_nodes("metadata-0")
        cluster.inventory_path.write_text(cluster.inventory_path.read_text().partition("\n")[2])
        cluster.append_nodes("metadata", 1)
        cluster.deploy_inventory("join")
        cluster.run("metadata", "replace", "metadata-0", "metadata-3", "--wait")

        names = list(cluster.processes)
        cluster.stop_nodes(*reversed(names))
        cluster.start_nodes(*names)
        cluster.run("cluster", "wait", cluster.inventory_path)
        cluster.run("node", "safe-to-stop", "metadata-3", "--wait")
        volume.verify()


def test_start_without_mounted_disks_loses_no_data(scratch_directory: Path) -> None:
    with run_deployment(scratch_directory) as cluster:
        for role, count in {"metadata": 3, "storage": 11, "gateway": 1, "worker": 1}.items():
            cluster.append_nodes(role, count)
        cluster.deploy_inventory("init")
        volume = create_populated_volume(cluster, size="8M")
        names = [name for name, role in cluster.roles.items() if role == "storage"]
        disks = [Path(cluster.config_paths[name]).parent / "data/disk" for name in names]

        cluster.stop_nodes(*names)
        for disk in disks:
            disk.rename(disk.with_name("unmounted"))
        cluster.start_nodes(*names)
        cluster.run("node", "wait", *names)
        assert cluster.get_status()["health"] == "unavailable"
        cluster.stop_nodes(*names)
        for disk in disks:
            disk.with_name("unmounted").replace(disk)
        cluster.start_nodes(*names)
        cluster.run("cluster", "wait", cluster.inventory_path)
        verify_cached_and_stored_data(cluster, volume)
        cluster.wait_until_healthy()

        cluster.stop_nodes(*names)
        for name, disk in zip(names, disks):
            disk.unlink()
            with open(cluster.config_paths[name], "a") as config:
                config.write('accept_data_loss = "yes"\n')
        cluster.start_nodes(*names)
        cluster.run("cluster", "wait", cluster.inventory_path)
        assert cluster.run_json("check", expected_status=1)["missing_fragment_count"] > 0


def test_rack_maintenance_and_drain(start_cluster) -> None:
    cluster = start_cluster(storage_nodes=15, racks=5, workers=1)
    api = ApiClient(cluster, node_name="metadata-1")
    volume = create_populated_volume(cluster)
    rack_nodes = ["storage-0", "storage-5", "storage-10"]

    api.call("PUT", "/v1/racks/rack-0/maintenance", duration_seconds=3600)
    assert get_node(cluster, "storage-5")["maintenance_until"]
    cluster.kill_nodes(*rack_nodes, "metadata-0", "metadata-5")
    refusal = cluster.run("maintenance", "start", "--rack", "rack-1", expected_status=1)
    assert "Reads would stall" in refusal.stderr and "3 of 7 voters" in refusal.stderr
    assert not api.call("GET", "/v1/racks/rack-1/safe-to-stop")["safe"]
    volume.modify(50)
    volume.verify()
    cluster.start_all()
    cluster.run("maintenance", "end", "--rack", "rack-0", "--force")
    assert get_node(cluster, "storage-5")["maintenance_until"] is None

    # Without a worker, the drain cannot finish before it is cancelled.
    cluster.kill_nodes("worker-0")
    cluster.run("node", "drain", "--rack", "rack-1")
    assert sum(drain["fragment_count"] for drain in api.call("GET", "/v1/drains")["items"]) > 0
    assert "9 hosts" in cluster.run("node", "drain", "--rack", "rack-0", expected_status=1).stderr
    api.call("DELETE", "/v1/racks/rack-1/drain")
    cluster.start_nodes("worker-0")
    cluster.run("node", "drain", "--rack", "rack-0", "--wait")
    cluster.kill_nodes(*rack_nodes)
    wait_until(lambda: cluster.run("node", "remove", "--rack", "rack-0",
                                   expected_status=None).returncode == 0, "the rack is removed")
    assert cluster.get_status()["usable_host_count"] == 12
    volume.modify(50)
    verify_cached_and_stored_data(cluster, volume)
    cluster.wait_until_consistent()


def test_chunks_written_without_a_rack_spread_when_it_returns(start_cluster) -> None:
    cluster = start_cluster(storage_nodes=16, racks=4, metadata_nodes=3)
    assert "rack failure" in cluster.run("node", "safe-to-stop", "--rack", "rack-3").stderr
    rack_nodes = ("storage-3", "storage-7", "storage-11", "storage-15")
    cluster.kill_nodes(*rack_nodes, *cluster.get_node_names("worker"))
    volume = create_populated_volume(cluster)
    cluster.start_nodes(*rack_nodes)
    assert any("in one rack" in problem for problem in cluster.get_status()["problems"])
    cluster.start_all()
    cluster.wait_until_healthy()
    cluster.kill_nodes("storage-0", "storage-4", "storage-8", "storage-12")
    verify_cached_and_stored_data(cluster, volume)


def test_refused_inventory_writes_nothing(scratch_directory: Path) -> None:
    example = (REPOSITORY_DIRECTORY / "deploy/example.inventory").read_text()
    inventory = scratch_directory / "inventory"
    arguments = ("cluster", "init", inventory, "--dir", scratch_directory / "cluster")
    inventory.write_text(example.replace("storage-1", "# storage-1"))
    assert "9 storage hosts" in run_caldera(*arguments, expected_status=1).stderr
    assert list(scratch_directory.iterdir()) == [inventory]
    inventory.write_text(example)
    assert "Warning" not in run_caldera(*arguments).stderr


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def assert_disk_is_refused(config: Path, role: str, disk: Path, expected_message: str) -> None:
    expected_contents = disk.read_bytes()
    result = run_caldera("run", role, "--config", config, expected_status=None)
    assert result.returncode != 0 and expected_message in result.stderr, result.stderr
    assert disk.read_bytes() == expected_contents


def test_unknown_and_foreign_disks_are_refused_unchanged(cluster: Cluster) -> None:
    cluster.stop_all()
    for role in ("storage", "metadata"):
        disk = cluster.directory / f"{role}-0/disk"
        with disk.open("r+b") as file:
            original_pages = file.read(2 * PAGE_SIZE)
            page = bytearray(original_pages[:PAGE_SIZE])
            struct.pack_into("<I", page, 12, 99)
            struct.pack_into("<I", page, 8, compute_crc32c(page[12:]))
            file.seek(0)
            file.write(2 * page)
        assert_disk_is_refused(cluster.directory / f"config/{role}-0.toml", role, disk,
                               "format version 99")
        with disk.open("r+b") as file:
            file.write(original_pages)

    config = cluster.directory / "config/storage-1.toml"
    lines = [line for line in config.read_text().splitlines()
             if not line.startswith(("data_dir", "disk_size"))]
    config.write_text("\n".join([*lines, 'device = "device"']))
    device = config.parent / "device"
    # The signatures of ext4, of md RAID 1.2 and of md RAID 1.0.
    for offset in (1080, 4 * KIB, 64 * MIB - 8 * KIB):
        device.write_bytes((bytes(offset) + b"data").ljust(64 * MIB, b"\0"))
        assert_disk_is_refused(config, "storage", device, f"other data at offset {offset}")
    device.write_bytes(bytes(64 * MIB))
    for _ in ("format", "reopen"):
        cluster.start_all()
        assert get_node(cluster, "storage-1")["capacity_bytes"] <= 64 * MIB
        cluster.stop_all()


def test_protocol_version_is_negotiated(cluster: Cluster) -> None:
    config = tomllib.loads((cluster.directory / "client.toml").read_text())
    host, port = config["metadata_addresses"][0].split(":")
    context = ssl.create_default_context(cafile=cluster.directory / "credentials/authority.crt")
    context.load_cert_chain(cluster.directory / config["credentials"])

    def negotiate_version(*versions: str) -> str | None:
        context.set_alpn_protocols(versions)
        with (socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection,
              context.wrap_socket(connection, server_hostname=host) as secure_connection):
            return secure_connection.selected_alpn_protocol()

    assert negotiate_version("caldera/3", "caldera/2") == "caldera/2"
    with pytest.raises(ssl.SSLError, match="no application protocol"):
        negotiate_version("caldera/1")


def test_stopped_node_is_removed_after_a_pause_of_the_metadata_leader(start_cluster):
    cluster = start_cluster(metadata_nodes=1, storage_nodes=11)
    cluster.kill_nodes("worker-0")
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(cluster.run, "node", "remove", "worker-0")
        time.sleep(0.5)
        cluster.pause_nodes("metadata-0")
        time.sleep(6)  # Longer than the command waits for a running node.
        cluster.resume_nodes("metadata-0")
        removal.result()
