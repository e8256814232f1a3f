"""Mapped devices beside the other services of their host: systemd's targets, udev, LVM, mdadm."""

import os
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.client import Client
from harness.cluster import Cluster
from harness.device_host import (KERNEL_VERSIONS, DeviceHost, create_device_host,
                                 find_extracted_package)
from harness.load import run_tool
from test_mapped_devices import DEVICE, cluster, get_clients

__all__ = ["cluster"]  # A fixture.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and virtiofsd need root")

# It has no open file, and no dependency on its file systems.
START_APPLICATION_SCRIPT = """
cat >/etc/systemd/system/application.service <<END
[Service]
ExecStart=/usr/bin/sleep infinity
ExecStop=/usr/bin/bash -c 'sleep 3; echo final | tee /plain/file /stacked/file'
END
systemctl daemon-reload
systemctl start application
"""

# The first partition is a physical volume, and the second the member of an array.
CREATE_GUEST_DISK_SCRIPT = """
caldera volume map vm
udevadm settle
vgcreate guest /dev/nbd0p1
lvcreate --activate n --zero n --size 4M --name root guest
mdadm --create /dev/md0 --run --level 1 --force --raid-devices 1 --metadata 1.2 /dev/nbd0p2
udevadm settle
vgchange --activate n guest
mdadm --stop /dev/md0
caldera volume unmap vm --force
udevadm settle
rm -rf /run/lvm/*_online
"""


@pytest.fixture(params=KERNEL_VERSIONS)
def host(request: pytest.FixtureRequest, cluster: Cluster,
         scratch_directory: Path) -> Iterator[DeviceHost]:
    with create_device_host(scratch_directory, cluster) as host:
        host.select_kernel(request.param)
        for directory in ("sbin", "lib/udev"):
            host.copy_directory(find_extracted_package("mdadm") / directory, f"/usr/{directory}")
        host.start()
        host.start_distribution_targets()
        yield host


def read_clean_file_system(cluster: Cluster, volume: str, offset: str = "0") -> str:
    """Returns the contents of /file."""
    image_path = cluster.directory / f"{volume}.raw"
    cluster.run("volume", "export", volume, image_path)
    assert "needs_recovery" not in run_tool("/sbin/dumpe2fs", "-h", f"{image_path}?offset={offset}")
    return run_tool("/sbin/debugfs", "-R", "cat /file", f"{image_path}?offset={offset}").strip()


def test_shutdown_unmounts_devices_before_the_network_stops(cluster: Cluster,
                                                            host: DeviceHost) -> None:
    cluster.run("volume", "create", "lvm", "--size", "32M")
    host.run(f"""caldera volume map vm; caldera volume map lvm; mkdir /plain /stacked
                 vgcreate host /dev/nbd1; lvcreate --size 16M --name data host
                 mkfs.ext4 -q {DEVICE}; mount {DEVICE} /plain
                 mkfs.ext4 -q /dev/host/data; mount /dev/host/data /stacked""")
    assert "is not stopping" in host.run("caldera device shutdown", 1)
    host.run("systemctl isolate multi-user.target")
    assert host.run("systemctl show -P ActiveState 'caldera-relay@*'").split() == 2 * ["active"]
    host.run("mountpoint /plain" + START_APPLICATION_SCRIPT)

    host.power_off()

    assert read_clean_file_system(cluster, "vm") == "final"
    assert read_clean_file_system(cluster, "lvm", offset=str(1 << 20)) == "final"
    assert [client["is_owner"] for client in get_clients(cluster)] == [False]
    assert "ordering cycle" not in host.read_console()


@pytest.mark.parametrize("host", KERNEL_VERSIONS[-1:], indirect=True)
def test_shutdown_ends_without_a_gateway(cluster: Cluster, host: DeviceHost) -> None:
    host.run(f"""sed -i 's/device shutdown/& --timeout 3/' /lib/systemd/system/caldera-devices.*
                 systemctl daemon-reload
                 caldera volume map vm; mkfs.ext4 -q {DEVICE}; mkdir /mnt; mount {DEVICE} /mnt""")
    cluster.kill_nodes("gateway-0")
    host.run("echo unflushed >/mnt/file &")

    host.power_off()

    assert "stalled mapped device disconnected" in host.read_console()
    cluster.start_nodes("gateway-0")


def write_partition_table(cluster: Cluster) -> None:
    entries = [struct.pack("<4xB3xII", 0x83, first_sector, 28672) for first_sector in (2048, 32768)]
    client = Client(cluster.attach("vm"))
    client.write(0, bytes(446) + b"".join(entries) + bytes(32) + b"\x55\xaa")
    client.disconnect()
    cluster.run("volume", "detach", "vm", "--force")


def test_host_activates_nothing_of_a_guest(cluster: Cluster, host: DeviceHost) -> None:
    write_partition_table(cluster)
    host.run(CREATE_GUEST_DISK_SCRIPT)

    device_name = Path(host.run(f"caldera volume map vm >/dev/null; readlink {DEVICE}")).name
    host.run("udevadm settle; while systemctl is-active -q lvm-activate-guest; do sleep 1; done")

    partitions = [f"/sys/block/{device_name}/{device_name}p{number}" for number in (1, 2)]
    assert [host.run(f"ls {partition}/holders") for partition in partitions] == ["", ""]
    assert not get_clients(cluster)[0]["is_owner"], "the host has written"
    host.run("caldera volume unmap vm")
