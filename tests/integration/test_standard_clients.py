"""QEMU, nbdcopy and fio use the URIs as they are printed."""

import filecmp
import json
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from harness.client import Client, ModelClient, assert_same_data, generate_data
from harness.cluster import MIB, REPOSITORY_DIRECTORY
from harness.load import create_populated_volume, run_bench, run_tool
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.real_disk


@pytest.mark.sanitized
def test_qemu_img_imports_an_ext4_image(cluster, scratch_directory):
    image, copy = scratch_directory / "image", scratch_directory / "copy"
    run_tool("/sbin/mke2fs", "-t", "ext4", "-b", 1024, "-d", REPOSITORY_DIRECTORY / "src", image,
             "64M")
    uri = create_populated_volume(cluster, size="64M").uri  # The import must zero the old data.

    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, uri)

    run_tool("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
    run_tool("qemu-img", "convert", "-f", "raw", "-O", "raw", uri, copy)
    run_tool("/sbin/e2fsck", "-fn", copy)


@pytest.mark.parametrize("attach_options", [[], ["--shared"]], ids=["exclusive", "shared"])
def test_nbdcopy_round_trips_a_sparse_image(cluster, scratch_directory, attach_options):
    image, copy = scratch_directory / "image", scratch_directory / "copy"
    with image.open("wb") as file:
        for index in range(8):
            file.seek(index * 40 * MIB + 512)
            file.write(generate_data(9 * MIB, index))
    uri = cluster.create_attached_volume("vm", image.stat().st_size, *attach_options)

    run_tool("nbdcopy", "--flush", image, uri)
    run_tool("nbdcopy", uri, copy)

    assert filecmp.cmp(image, copy, shallow=False)


@pytest.mark.parametrize("job_count", [1, 4])
def test_fio_verifies_random_writes(cluster, scratch_directory, job_count):
    uri = cluster.create_attached_volume("vm", "128M", *["--shared"] * (job_count > 1))
    run_tool("fio", "--name=verify", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite",
             "--bssplit=512/10:4k/60:64k/25:512k/5", "--iodepth=16", "--fsync=32", "--size=32M",
             f"--numjobs={job_count}", "--offset_increment=32M", "--verify=crc32c",
             "--verify_fatal=1", cwd=scratch_directory)


def test_gateway_serves_a_unix_socket(cluster, tmp_path):
    cluster.kill_nodes("gateway-0")
    cluster.set_config_value("gateway-0", "nbd_address", str(tmp_path / "nbd"))
    cluster.start_all()

    volume = create_populated_volume(cluster)

    assert volume.uri.startswith("nbd+unix://")
    assert (tmp_path / "nbd").stat().st_mode & 0o707 == 0o600  # Other users have no access.
    assert json.loads(run_tool("qemu-img", "info", "--output=json", volume.uri))[
        "virtual-size"] == len(volume.contents)
    cluster.kill_nodes("gateway-0")  # Leaves the socket file behind.
    cluster.start_nodes("gateway-0")
    volume.verify()


def test_export_advertises_the_capabilities_of_a_disk(cluster):
    uri = cluster.create_attached_volume("vm", "1G")
    export = json.loads(run_tool("nbdinfo", "--json", uri))["exports"][0]
    for capability in ("flush", "fua", "trim", "zero", "fast_zero"):
        assert export[f"can_{capability}"], capability
    assert not export["can_multi_conn"] and not export["is_read_only"]
    assert export["block_size_minimum"] <= 512
    assert export["block_size_preferred"] == 4096


@pytest.mark.sanitized
@pytest.mark.threaded
def test_bench_verifies_a_mixed_load_across_snapshots(cluster):
    names = [f"vm{index}" for index in range(8)]
    cluster.run("volume", "create", *names, "--size", "8M")
    uris = cluster.run("volume", "attach", *names).stdout.split()
    for index in range(2):
        figures = run_bench(uris, "--preset=main", "--queue-depth=4", "--duration=3")
        assert figures["reads"]["count"] > 0 and figures["unverified_read_count"] == 0
        cluster.run("snapshot", "create", "--all", f"phase{index}")


@pytest.mark.parametrize("outage_seconds", [5, 45])
def test_qemu_continues_without_errors_after_a_gateway_outage(cluster, outage_seconds):
    """QEMU has the settings of docs/nbd.md. The longer outage exceeds every timeout of a shard."""
    uri = cluster.create_attached_volume("vm", "1M", "--gateway", "gateway-0")
    address = urlsplit(uri)
    commands = [f"--cmd={command}" for index in range(100)
                for command in (f"write -P {index + 1} {index * 4}k 4k", "flush", "sleep 50")]
    with subprocess.Popen(
            ["qemu-io", *commands, "--image-opts",
             f"driver=nbd,server.type=inet,server.host={address.hostname},"
             f"server.port={address.port},export={address.path[1:]},reconnect-delay=3600"],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as qemu:
        try:
            wait_until(lambda: Client(uri).read(0, 1) == b"\1", "the first write is visible")
            cluster.kill_nodes("gateway-0")
            time.sleep(outage_seconds)
            cluster.start_nodes("gateway-0")
            output, _ = qemu.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            qemu.kill()

    assert qemu.returncode == 0 and "failed" not in output, output
    assert_same_data(Client(uri).read(0, 100 * 4096),
                     b"".join(bytes([index + 1]) * 4096 for index in range(100)))


def test_copies_of_a_clone_chain_include_inherited_data(cluster, scratch_directory):
    volume = ModelClient(cluster.create_attached_volume("vm0", "64M"))
    for depth in range(3):
        volume.modify(60)
        cluster.run("snapshot", "create", f"vm{depth}@base")
        cluster.run("volume", "clone", f"vm{depth}@base", f"vm{depth + 1}")
        volume.reconnect(cluster.attach(f"vm{depth + 1}"))
    volume.modify(60, alignment=512)

    zero_extents = volume.client.get_zero_extents()
    assert zero_extents
    for offset, length in zero_extents:
        assert_same_data(volume.contents[offset:offset + length], bytes(length))
    for command in (["nbdcopy"], ["qemu-img", "convert", "-f", "raw", "-O", "raw"]):
        run_tool(*command, volume.uri, scratch_directory / command[0])
        assert_same_data((scratch_directory / command[0]).read_bytes(), volume.contents)
