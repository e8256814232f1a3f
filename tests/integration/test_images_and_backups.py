"""Clones, import, export, incremental backup, usage, limits and hypervisor settings."""

import gzip
import json
import lzma
import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import nbd
import pytest

from harness.client import Client, ModelClient, assert_same_data, generate_data
from harness.cluster import BINARY, GIB, KIB, MIB, TIB, Cluster, run_caldera
from harness.gateway_group import GROUP_NAME, run_gateway_group
from harness.guest import run_tool
from harness.load import create_populated_volume, repeat_in_background
from harness.waiting import wait_until


def write_sparse_file(path: Path, size: int, parts: dict[int, bytes]) -> None:
    with path.open("wb") as file:
        file.truncate(size)
        for offset, data in parts.items():
            os.pwrite(file.fileno(), data, offset)


def run_qemu_io(uri: str, *commands: str) -> None:
    run_tool("qemu-io", "-f", "raw", "-d", "unmap", *(f"-c{command}" for command in commands), uri)


def test_import_and_export_skip_zeros(cluster: Cluster, scratch_directory: Path) -> None:
    source, copy = scratch_directory / "source.raw", scratch_directory / "copy.raw"
    write_sparse_file(source, 100 * GIB + 700, {
        4 * KIB: os.urandom(20 * MIB), GIB: bytes(16 * MIB), 100 * GIB: os.urandom(700)})
    expected = {"name": "vm", "size_bytes": 100 * GIB + 700, "copied_bytes": 20 * MIB + KIB}
    assert cluster.run_json("volume", "import", source, "vm") == expected
    assert cluster.run_json("volume", "info", "vm")["gateway"] is None
    assert cluster.run_json("volume", "export", "vm", copy)["copied_bytes"] == 20 * MIB + KIB
    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", source, copy)
    assert copy.stat().st_blocks * 512 < 21 * MIB
    assert copy.stat().st_mode & 0o777 == 0o600
    assert cluster.run_json("snapshot", "list") == []

    assert "exists" in cluster.run("volume", "export", "vm", source, expected_status=1).stderr
    assert "exists" in cluster.run("volume", "import", source, "vm", expected_status=1).stderr
    assert cluster.run_json("volume", "usage", "vm")[0]["used_bytes"] == 20 * MIB + KIB
    absent = scratch_directory / "absent"
    cluster.run("volume", "export", "vm@absent", absent, expected_status=1)
    assert not list(scratch_directory.glob("absent*"))
    assert "stdout" in cluster.run("volume", "export", "vm", "-", expected_status=2).stderr

    cluster.kill_nodes(*cluster.get_node_names("gateway"))
    cluster.run("volume", "import", source, "incomplete", expected_status=1)
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["vm"]


def test_import_refuses_other_formats(scratch_directory: Path) -> None:
    for image_format in ("qcow2", "vmdk", "vhdx", "vpc", "vdi"):
        run_tool("qemu-img", "create", "-f", image_format, scratch_directory / image_format, "8M")
    (scratch_directory / "gz").write_bytes(gzip.compress(bytes(MIB)))
    (scratch_directory / "xz").write_bytes(lzma.compress(bytes(MIB)))
    for path in scratch_directory.iterdir():
        result = run_caldera("volume", "import", path, "vm", expected_status=2)
        assert "not a raw image" in result.stderr


def test_killed_transfer_leaves_nothing_under_its_name(cluster: Cluster,
                                                       scratch_directory: Path) -> None:
    source, copy = scratch_directory / "source.raw", scratch_directory / "copy.raw"
    source.write_bytes(os.urandom(MIB))
    cluster.run("volume", "import", source, "vm")
    cluster.pause_nodes(*cluster.get_node_names("storage"))

    def kill_transfer(has_started: Callable[[], object], *arguments: object) -> None:
        config = cluster.directory / "client.toml"
        with subprocess.Popen([BINARY, "--config", config, "volume", *arguments]) as process:
            try:
                wait_until(has_started, "the transfer has started")
            finally:
                process.kill()

    kill_transfer(lambda: cluster.run_json("snapshot", "list"), "export", "vm", copy)
    assert not copy.exists()
    kill_transfer(lambda: len(cluster.run_json("volume", "list")) == 2, "import", source, "other")
    cluster.run("volume", "info", "other", expected_status=1)
    cluster.resume_nodes(*cluster.get_node_names("storage"))


def test_import_reports_a_lost_gateway(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "source.raw"
    source.write_bytes(os.urandom(MIB))
    cluster.pause_nodes(*cluster.get_node_names("storage"))
    with ThreadPoolExecutor() as executor:
        transfer = executor.submit(cluster.run, "volume", "import", source, "vm", expected_status=1)
        wait_until(lambda: any(volume["holder"] for volume in cluster.run_json("volume", "list")),
                   "a gateway has opened the volume")
        gateway = cluster.run_json("volume", "list")[0]["gateway"]
        cluster.kill_nodes(gateway)
    cluster.resume_nodes(*cluster.get_node_names("storage"))
    assert f"the NBD connection to gateway '{gateway}' failed" in transfer.result().stderr
    assert cluster.run_json("volume", "list") == []
    cluster.start_nodes(gateway)
    cluster.run("volume", "import", source, "vm")


def test_incremental_backup_restores_the_snapshot(cluster: Cluster,
                                                  scratch_directory: Path) -> None:
    full, increment = scratch_directory / "full.qcow2", scratch_directory / "increment.qcow2"
    uri = cluster.create_attached_volume("vm", 10 * GIB)
    run_qemu_io(uri, "write -P 1 0 16M", "write -P 2 9G 1M")
    cluster.run("snapshot", "create", "vm@monday")
    run_qemu_io(uri, "write -P 3 4100 10", "discard 1M 2M", "write -P 4 5G 1M", "discard 7G 1M")
    cluster.run("snapshot", "create", "vm@tuesday")
    run_qemu_io(uri, "write -P 5 0 16M")
    expected = [(4 * KIB, 4 * KIB, False), (MIB, 2 * MIB, True), (5 * GIB, MIB, False)]
    ranges = cluster.run_json("snapshot", "diff", "vm@monday", "vm@tuesday")
    assert [(entry["offset"], entry["length"], entry["zero"]) for entry in ranges] == expected

    # Half of the connections to the group are forwarded, with their metadata contexts.
    with run_gateway_group(cluster):
        monday = cluster.attach("vm@monday", "--gateway", GROUP_NAME)
        tuesday = cluster.attach("vm@tuesday", "--gateway", GROUP_NAME)
        run_tool("qemu-img", "convert", "-f", "raw", "-O", "qcow2", monday, full)
        for _ in range(2):
            extents = json.loads(
                run_tool("nbdinfo", "--map=qemu:dirty-bitmap:monday", "--json", tuesday))
            dirty = [(extent["offset"], extent["length"]) for extent in extents if extent["type"]]
            assert dirty == [entry[:2] for entry in expected]

        run_tool("qemu-img", "create", "-f", "qcow2", "-b", tuesday, "-F", "raw", increment)
        run_tool("qemu-io", "-C", "-f", "qcow2", increment,
                 input="".join(f"read {offset} {length}\n" for offset, length in dirty).encode())
        run_tool("qemu-img", "rebase", "-u", "-b", full, "-F", "qcow2", increment)
        run_tool("qemu-img", "compare", "-f", "qcow2", "-F", "raw", increment, tuesday)


def test_block_status_answers_both_contexts(cluster: Cluster) -> None:
    def connect(uri: str, base: str) -> nbd.NBD:
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.add_meta_context(f"qemu:dirty-bitmap:{base}")
        handle.connect_uri(uri)
        return handle

    volume_uri = cluster.create_attached_volume("vm", TIB)
    run_qemu_io(volume_uri, "write 0 8k")
    cluster.run("snapshot", "create", "vm@old")
    run_qemu_io(volume_uri, "write 4k 8k")
    cluster.run("snapshot", "create", "vm@new")
    uri = cluster.attach("vm@new")
    replies = {}
    handle = connect(uri, "old")
    handle.block_status(
        16 * KIB, 100, lambda context, _offset, extents, _error: replies.update({context: extents}))
    assert replies == {"base:allocation": [12 * KIB - 100, 0, 4 * KIB + 100, 3],
                       "qemu:dirty-bitmap:old": [4 * KIB - 100, 0, 8 * KIB, 1, 4 * KIB + 100, 0]}
    for refused_uri, base in ((uri, "absent"), (volume_uri, "old")):
        with pytest.raises(nbd.Error):
            connect(refused_uri, base)


def test_flattening_survives_crashes_and_frees_the_deleted_parent(cluster: Cluster) -> None:
    image = create_populated_volume(cluster, "image", "64M")
    cluster.run("snapshot", "create", "image@base")
    cluster.run("volume", "clone", "image@base", "vm", "sibling")
    cluster.run("volume", "detach", "image")
    cluster.run("volume", "delete", "image", "sibling", "--yes")
    volume = ModelClient(cluster.attach("vm"), image.contents)
    volume.client.discard(0, 48 * MIB)
    volume.contents[:48 * MIB] = bytes(48 * MIB)

    with repeat_in_background(lambda: volume.modify(1)):
        cluster.run("volume", "flatten", "vm")
        cluster.kill_nodes(*cluster.get_node_names("worker"), *cluster.get_node_names("metadata"))
        cluster.start_all()
        cluster.run("volume", "flatten", "vm", "--wait")
    info = cluster.run_json("volume", "info", "vm")
    assert (info["chain_depth"], info["flattening"]) == (0, False)
    volume.verify()

    volume.client.discard(0, 48 * MIB)
    wait_until(lambda: cluster.get_status()["raw_used_bytes"] < 40 * MIB, "the parent is reclaimed")
    assert_same_data(volume.client.read(48 * MIB, 16 * MIB), volume.contents[48 * MIB:])


def test_clones_share_the_cached_blocks_of_their_image(cluster: Cluster) -> None:
    contents = generate_data(4 * MIB, 0)
    Client(cluster.create_attached_volume("image", len(contents))).write(0, contents)
    cluster.run("snapshot", "create", "image@base")
    names = [f"vm{index}" for index in range(40)]
    cluster.run("volume", "clone", "image@base", *names)
    uris = cluster.run("volume", "attach", *names, "--gateway", "gateway-0").stdout.split()
    sent_bytes = cluster.get_counter("network_bytes_sent", role="storage")

    for client in map(Client, uris):
        for offset in range(0, len(contents), 512 * KIB):
            assert_same_data(client.read(offset, 512 * KIB), contents[offset:offset + 512 * KIB])

    # Each of the two gateway threads has its own cache.
    assert cluster.get_counter("network_bytes_sent", role="storage") - sent_bytes < 32 * MIB


def test_limits_atomic_snapshots_and_libvirt_settings(cluster: Cluster) -> None:
    uri = cluster.create_attached_volume("root", GIB)
    cluster.run("volume", "limit", "root", "--iops", 500, "--bandwidth", "20M")
    assert cluster.run_json("volume", "info", "root")["limits"] == {
        "iops": 500, "bytes_per_second": 20 * MIB, "burst_seconds": 1}
    run_qemu_io(uri, "write -P 1 0 1M", "read -P 1 0 1M")
    cluster.run("volume", "limit", "root", "--bandwidth", "1k", expected_status=2)

    cluster.run("volume", "create", "data", "--size", GIB, "--shard-of", "root")
    cluster.run("snapshot", "create", "--atomic", "root@both", "data@both")
    cluster.run("snapshot", "create", "--atomic", "--all", "every", expected_status=2)

    settings = cluster.run("volume", "attach", "root", "data", "--format", "libvirt").stdout
    disks = ElementTree.fromstring(f"<devices>{settings}</devices>")
    assert [disk.find("target").get("dev") for disk in disks] == ["vda", "vdb"]
    source = disks[0].find("source")
    assert uri == "nbd://{name}:{port}/".format(**source.find("host").attrib) + source.get("name")
    cluster.run("volume", "attach", "root", "--format", "xen", expected_status=2)
