"""`volume map`, in a guest with Debian's kernels. Each test has several steps, to share a boot."""

import json
import os
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB, Cluster, run_caldera
from harness.device_host import KERNEL_VERSIONS, DeviceHost, create_device_host
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and virtiofsd need root")

DEVICE = "/dev/caldera/vm"
QUEUE_DEPTH = 128


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(**SMALL_CLUSTER | {"disk_size": "96M"})
    cluster.run("volume", "create", "vm", "--size", "32M")
    return cluster


@pytest.fixture(params=KERNEL_VERSIONS)
def host(request: pytest.FixtureRequest, cluster: Cluster,
         scratch_directory: Path) -> Iterator[DeviceHost]:
    with create_device_host(scratch_directory, cluster) as host:
        host.select_kernel(request.param)
        host.start()
        yield host


def get_clients(cluster: Cluster) -> list[dict]:
    return cluster.run_json("volume", "info", "vm")["clients"]


def format_write(text: str, path: str = DEVICE, block: int = 0) -> str:
    return (f"printf {text} | dd of={path} bs={BLOCK_SIZE} seek={block} conv=sync,nocreat "
            "oflag=direct status=none")


def read_text(host: DeviceHost, path: str = DEVICE, block: int = 0) -> str:
    return host.run(f"dd if={path} bs={BLOCK_SIZE} skip={block} count=1 iflag=direct status=none "
                    "| tr -d '\\0'")


def count_pending_writes(host: DeviceHost) -> int:
    return int(host.run(f"cat /sys/block/$(basename $(readlink {DEVICE}))/inflight").split()[1])


def map_volume(host: DeviceHost) -> str:
    """Returns only stdout."""
    return host.run("caldera volume map vm 2>errors || { cat errors; false; }")


def kill_relays(host: DeviceHost, processes: str) -> None:
    """Kills the relay of the only device. `processes` is main or all. systemd restarts it."""
    def list_relays() -> list[dict]:
        return json.loads(host.run("caldera relay list --json"))

    wait_until(lambda: len(list_relays()) == 1, "the relays of removed devices exit")
    [relay] = list_relays()
    assert relay["pid"], "the relay is not running"
    host.run(f"systemctl kill --signal KILL --kill-whom {processes} caldera-relay@{relay['name']}")
    wait_until(lambda: list_relays()[0]["pid"] != relay["pid"], "the relay exits")


def check_file_system_grows_and_discards(cluster: Cluster, host: DeviceHost) -> None:
    host.run(f"""mkfs.ext4 -q -b 4096 {DEVICE}; mkdir /mnt; mount {DEVICE} /mnt
                 head -c 8M /dev/urandom >data; cp data /mnt/first; sync""")
    assert "is in use" in host.run("caldera volume unmap vm", 1)

    cluster.run("volume", "resize", "vm", "--size", "64M")
    wait_until(lambda: int(host.run(f"blockdev --getsize64 {DEVICE}")) == 64 * MIB, "it grows")
    host.run(f"resize2fs {DEVICE}; cp data /mnt/second; sync")
    assert int(host.run("stat -f -c %b /mnt")) * BLOCK_SIZE > 48 * MIB

    host.run("rm /mnt/first; sync; fstrim /mnt; umount /mnt")
    assert host.run(f"blockdev --getsize64 {DEVICE}") == str(64 * MIB), "the last close removed it"
    host.run(f"e2fsck -fn {DEVICE}; debugfs -R 'cat second' {DEVICE} 2>/dev/null | cmp - data")
    host.run(f"blkdiscard -f {DEVICE}; " + format_write("last", block=64 * MIB // BLOCK_SIZE - 1))
    image_path = cluster.directory / "exported.raw"
    cluster.run("volume", "export", "vm", image_path)
    contents = image_path.read_bytes()
    assert contents.count(0) == 64 * MIB - 4 and contents[-BLOCK_SIZE:].startswith(b"last")


def check_full_queue_survives_restarts(cluster: Cluster, host: DeviceHost) -> None:
    for processes in ("main", "all"):
        cluster.kill_nodes("gateway-0")
        host.start_job(f"fio --name=queue --filename={DEVICE} --direct=1 --ioengine=libaio "
                       f"--iodepth={QUEUE_DEPTH} --rw=write:4k --size=2M --io_size=1M "
                       "--verify=crc32c")
        wait_until(lambda: count_pending_writes(host) == QUEUE_DEPTH, "the queue is full")
        kill_relays(host, processes)
        cluster.start_nodes("gateway-0")
        host.wait_for_job()
        (client,) = get_clients(cluster)
        assert client["is_owner"] and not client["is_fenced"]


def check_mapping_after_power_loss(cluster: Cluster, host: DeviceHost) -> None:
    host.run(format_write("before") + "; sync")
    host.cut_power()
    host.start()
    assert json.loads(host.run("caldera device list --json"))[0]["device"] is None
    assert map_volume(host) == DEVICE
    assert read_text(host) == "before"
    host.run(format_write("after"))
    assert len(get_clients(cluster)) == 1


def test_file_system_on_a_device_with_tls(cluster: Cluster, host: DeviceHost) -> None:
    cluster.set_config_value("gateway-0", "nbd_tls", "required")
    cluster.restart_gateways()
    assert [map_volume(host), map_volume(host)] == [DEVICE, DEVICE]
    assert [client["host"] for client in get_clients(cluster)] == ["device-host"]

    check_file_system_grows_and_discards(cluster, host)

    host.run(f"caldera volume unmap vm; test ! -L {DEVICE}")
    assert cluster.run_json("volume", "info", "vm")["gateway"] is None
    wait_until(lambda: host.run("caldera relay list --json") == "[]", "the relay removes itself")
    assert "is not mapped" in host.run("caldera volume unmap vm", 1)
    assert "does not exist" in host.run("caldera volume map missing", 1)
    check_read_only_device(cluster, host)


def check_read_only_device(cluster: Cluster, host: DeviceHost) -> None:
    host.run("caldera volume map vm --read-only")
    assert host.run(f"blockdev --getro {DEVICE}") == "1"
    host.run(format_write("refused"), 1)
    assert read_text(host) == ""
    assert "is read-only" in host.run("caldera volume map vm", 1)
    cluster.run("volume", "rename", "vm", "renamed")
    assert "belongs to volume 'renamed'" in host.run("caldera volume map vm --read-only", 1)
    host.run("caldera volume unmap vm")
    cluster.run("volume", "rename", "renamed", "vm")
    assert get_clients(cluster) == []


def test_device_survives_restarts(cluster: Cluster, host: DeviceHost) -> None:
    host.run("caldera volume map vm; " + format_write("owner"))
    check_full_queue_survives_restarts(cluster, host)
    check_mapping_after_power_loss(cluster, host)


def start_qemu(host: DeviceHost, name: str, path: str, arguments: str = "") -> None:
    """It has no machine, and takes monitor commands from the FIFO `name`.in."""
    host.run(f"""mkfifo {name}.in; touch {name}.log
                 stdbuf -o0 qemu-system-x86_64 -M none -display none -monitor stdio {arguments} \\
                   -drive if=none,id=disk,format=raw,cache=none,file={path} \\
                   <>{name}.in &>{name}.log &""")
    run_monitor_command(host, name, "info block", path)


def wait_for_monitor_output(host: DeviceHost, name: str, text: str) -> None:
    wait_until(lambda: text in host.run(f"cat {name}.log"), f"{name} prints {text!r}")


def run_monitor_command(host: DeviceHost, name: str, command: str, expected: str = "") -> None:
    host.run(f"echo '{command}' >{name}.in")
    wait_for_monitor_output(host, name, expected)


def check_live_migration(cluster: Cluster, host: DeviceHost) -> None:
    host.run("caldera volume map vm; caldera volume attach vm | caldera device add destination")
    start_qemu(host, "source", DEVICE)
    run_monitor_command(host, "source", 'qemu-io disk "write -P 65 4k 4k"', "at offset 4096")
    start_qemu(host, "destination", "/dev/caldera/destination", "-incoming unix:migration")
    run_monitor_command(host, "source", 'qemu-io disk "write -P 66 8k 4k"', "at offset 8192")
    run_monitor_command(host, "source", "migrate unix:migration")
    run_monitor_command(host, "source", "info migrate", "status: completed")
    assert "is in use" in host.run("caldera volume unmap vm", 1)

    run_monitor_command(host, "destination", 'qemu-io disk "write -P 67 4k 4k"')
    wait_until(lambda: get_clients(cluster)[1]["is_waiting"], "the destination's write waits")
    run_monitor_command(host, "source", "quit")
    wait_until(lambda: "Unmapped" in host.run("caldera volume unmap vm", None), "the source exits")
    wait_for_monitor_output(host, "destination", "wrote 4096/4096 bytes at offset 4096")
    run_monitor_command(host, "destination", "quit")
    assert [read_text(host, "/dev/caldera/destination", block) for block in (1, 2)] == [
        "C" * BLOCK_SIZE, "B" * BLOCK_SIZE]


def check_second_writer_is_fenced(cluster: Cluster, host: DeviceHost) -> None:
    assert "is the owner" in host.run("caldera volume map vm")
    host.start_job(format_write("duplicate"))
    wait_until(lambda: get_clients(cluster)[1]["is_waiting"], "the second write waits")
    host.run(format_write("owner", "/dev/caldera/destination"))
    host.wait_for_job(expected_status=1)
    assert read_text(host) == "owner"

    host.run("caldera volume unmap vm; caldera volume map vm; caldera device remove destination")
    host.run(format_write("successor"))


def check_revoked_device_fails(cluster: Cluster, host: DeviceHost) -> None:
    """The new attachment reuses the device's client number."""
    client_number = get_clients(cluster)[-1]["client"]
    uris = [cluster.attach("vm", "--force")] + [cluster.attach("vm") for _ in range(client_number)]
    read_command = f"dd if={DEVICE} of=/dev/null count=1 iflag=direct"
    host.run(read_command, 1)
    kill_relays(host, "main")
    host.run(read_command, 1)
    host.run(format_write("revoked"), 1)
    assert "is revoked" in host.run("caldera volume map vm", 1)

    host.run(f"exec 4<{DEVICE}; caldera volume unmap vm --force; test ! -L {DEVICE}")
    assert Client(uris[-1]).read(0, 9) == b"successor"
    assert host.run("caldera device list --json; ls /dev/caldera") == "[]"


def test_each_device_is_one_client(cluster: Cluster, host: DeviceHost) -> None:
    check_live_migration(cluster, host)
    check_second_writer_is_fenced(cluster, host)
    check_revoked_device_fails(cluster, host)


@pytest.mark.parametrize("arguments", [("device", "add", "vm"), ("device", "remove", "../vm"),
                                       ("volume", "map", "vm@snapshot")])
def test_invalid_arguments_are_usage_errors(arguments: tuple[str, ...]) -> None:
    run_caldera(*arguments, expected_status=2)
