"""Clones, import, export, incremental backup, usage, limits and hypervisor settings."""

import bz2
import gzip
import json
import lzma
import os
import signal
import subprocess
import zipfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import nbd
import pytest

from harness.api import ApiClient
from harness.client import Client, ModelClient, assert_contents, assert_same_data, generate_data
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
    assert cluster.run_json("volume", "usage", "vm")[0]["used_bytes"] == 20 * MIB + 4 * KIB
    absent = scratch_directory / "absent"
    cluster.run("volume", "export", "vm@absent", absent, expected_status=1)
    assert not list(scratch_directory.glob("absent*"))

    cluster.kill_nodes(*cluster.get_node_names("gateway"))
    cluster.run("volume", "import", source, "incomplete", "--timeout", 20, expected_status=1)
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["vm"]


def test_import_refuses_other_formats(scratch_directory: Path, tmp_path: Path) -> None:
    variants = {"vmdk": ["monolithicSparse", "streamOptimized"], "vpc": ["dynamic", "fixed"]}
    for name in ("qcow", "qcow2", "qed", "parallels", "vmdk", "vhdx", "vpc", "vdi"):
        for variant in variants.get(name, [None]):
            run_tool("qemu-img", "create", "-f", name,
                     *(["-o", f"subformat={variant}"] if variant else []),
                     scratch_directory / f"{name}-{variant}", "8M")
    disk = tmp_path / "disk"
    run_tool("/sbin/mke2fs", disk, "1M")
    data = disk.read_bytes()
    files = {"gz": gzip.compress(data), "xz": lzma.compress(data), "bz2": bz2.compress(data),
             "lzma": lzma.compress(data, lzma.FORMAT_ALONE), "ovf": b'<?xml version="1.0"?>',
             "lzo": run_tool("busybox", "lzop", "-c", disk),
             "cpio": run_tool("busybox", "cpio", "-o", "-H", "newc", input=bytes(disk))}
    for variant in ("v7", "gnu", "ustar", "posix"):
        files[variant] = run_tool("tar", "-c", f"--format={variant}", "-C", tmp_path, "disk")
    for name, contents in files.items():
        (scratch_directory / name).write_bytes(contents)
    with zipfile.ZipFile(scratch_directory / "zip", "w") as archive:
        archive.write(disk)

    def is_refused(*arguments: object) -> bool:
        """Without a cluster, a file that is accepted causes another usage error."""
        return "not a raw image" in run_caldera("volume", "import", *arguments, "vm",
                                                expected_status=2).stderr

    for path in scratch_directory.iterdir():
        assert is_refused(path) and not is_refused(path, "--raw"), path
    assert not is_refused(disk)


def test_interrupted_transfer_leaves_nothing_under_its_name(cluster: Cluster,
                                                            scratch_directory: Path) -> None:
    source, copy, backup = (scratch_directory / name for name in ("source", "copy", "backup"))
    source.write_bytes(os.urandom(MIB))
    cluster.run("volume", "import", source, "vm")
    cluster.run("snapshot", "create", "vm@nightly")
    cluster.pause_nodes(*cluster.get_node_names("storage"))

    partial = backup.with_suffix(".caldera-tmp.partial")

    def list_names(noun: str) -> list[str]:
        return [item["name"] for item in cluster.run_json(noun, "list")]

    def interrupt_transfers(signal_number: int) -> None:
        transfers: list[tuple[list[object], Callable[[], object]]] = [
            (["volume", "export", "vm", copy], lambda: len(list_names("snapshot")) == 2),
            (["backup", "create", "vm@nightly", backup], partial.exists),
            (["volume", "import", source, "other"], lambda: len(list_names("volume")) == 2)]
        for arguments, has_started in transfers:
            config = cluster.directory / "client.toml"
            with subprocess.Popen([BINARY, "--config", config, *arguments]) as process:
                try:
                    wait_until(has_started, "the transfer has started")
                finally:
                    process.send_signal(signal_number)
            assert process.returncode != 0

    interrupt_transfers(signal.SIGTERM)
    assert list(scratch_directory.iterdir()) == [source]
    assert (list_names("volume"), list_names("snapshot")) == (["vm"], ["nightly"])

    interrupt_transfers(signal.SIGKILL)
    assert not copy.exists() and not backup.exists() and "other" not in list_names("volume")
    run_caldera("backup", "verify", partial, expected_status=1)
    cluster.resume_nodes(*cluster.get_node_names("storage"))
    cluster.run("backup", "create", "vm@nightly", backup)
    cluster.run("backup", "restore", backup, "other")
    assert list_names("volume") == ["other", "vm"]


def test_import_continues_after_a_gateway_restart(cluster: Cluster,
                                                  scratch_directory: Path) -> None:
    source, copy = scratch_directory / "source.raw", scratch_directory / "copy.raw"
    source.write_bytes(os.urandom(MIB))
    # The other 10 hosts suffice for the attach, but not for a write.
    storage_names = cluster.get_node_names("storage")
    paused_names = storage_names[:4]

    def kill_holder() -> str:
        # Until it has connected, an import would move to another gateway.
        target = "/v1/top?gateways_only=true&interval_seconds=1"
        api = ApiClient(cluster)
        wait_until(lambda: json.loads(api.send_request("GET", target).text).get("stalled_volumes"),
                   "the import has sent a write")
        gateway = wait_until(
            lambda: next((volume["holder"] for volume in cluster.run_json("volume", "list")), None),
            "a gateway has opened the volume")
        cluster.pause_nodes(*storage_names)
        cluster.kill_nodes(gateway)
        cluster.resume_nodes(*storage_names)
        return gateway

    with ThreadPoolExecutor() as executor:
        cluster.pause_nodes(*paused_names)
        transfer = executor.submit(cluster.run, "volume", "import", source, "vm", "--timeout", 20,
                                   expected_status=1)
        gateway = kill_holder()
        assert f"the transfer to gateway '{gateway}' failed" in transfer.result().stderr
        assert cluster.run_json("volume", "list") == []
        cluster.start_nodes(gateway)

        cluster.pause_nodes(*paused_names)
        transfer = executor.submit(cluster.run, "volume", "import", source, "vm")
        cluster.start_nodes(kill_holder())
        transfer.result()
    cluster.run("volume", "export", "vm", copy)
    assert_same_data(copy.read_bytes(), source.read_bytes())


def test_dirty_bitmap_turns_one_snapshot_into_another(cluster: Cluster,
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
    cluster.run("volume", "detach", "image", "--force")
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
    cluster.restart_gateways()
    assert_contents(volume.uri, bytes(48 * MIB) + volume.contents[48 * MIB:])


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
    socket_path = disks[0].find("source/host").get("socket")
    run_qemu_io(f"nbd+unix:///?socket={socket_path}", "read -P 1 0 1M")
    cluster.run("volume", "attach", "root", "--format", "xen", expected_status=2)
