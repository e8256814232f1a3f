"""The printed settings and their relay, with real guests under QEMU and under libvirt."""

import contextlib
import os
import shlex
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nbd
import pytest

from harness.client import Client, assert_same_data
from harness.cluster import GIB, MIB, Cluster, run_caldera
from harness.firewall import CAN_PARTITION, drop_nbd_resets
from harness.guest import ONLINE_RESIZE_SCRIPT
from harness.hypervisor import Hypervisor
from harness.libvirt import LibvirtGuest
from harness.relay import kill_relay_processes
from harness.waiting import wait_until


def attach_through_relay(cluster: Cluster, volume: str, *options: str) -> str:
    """Returns the URI that is equivalent to the printed QEMU arguments."""
    arguments = shlex.split(cluster.attach(volume, "--format=qemu", *options))
    node = dict(option.split("=") for option in arguments[1].split(","))
    return f"nbd+unix:///{node['export']}?socket={node['server.path']}"


def count_log_lines(relay_directory: Path, text: str) -> int:
    return sum(path.read_text().count(text) for path in relay_directory.glob("*.log"))


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_guests_survive_gateway_faults_and_grow_online(cluster: Cluster, scratch_directory: Path,
                                                       relay_directory: Path,
                                                       record_property: Callable) -> None:
    with contextlib.ExitStack() as stack:
        hypervisor = Hypervisor(cluster, scratch_directory, stack, ONLINE_RESIZE_SCRIPT)
        cluster.run("volume", "clone", "image@base", "qemu", "libvirt")
        qmp_path = relay_directory / "qmp"
        domain = LibvirtGuest(stack, hypervisor.initramfs,
                              cluster.attach("libvirt", "--gateway=gateway-0", "--format=libvirt"))
        guests = {"libvirt": domain, "qemu": hypervisor.start_guest(
            "qemu", "-qmp", f"unix:{qmp_path},server=on,wait=off", gateway="gateway-0")}

        def check_guests(event: str) -> None:
            start_time = time.monotonic()
            for guest in guests.values():
                guest.wait_for_commits()
            record_property(f"seconds_after_{event}", time.monotonic() - start_time)
            for volume, guest in guests.items():
                hypervisor.check_snapshot(guest, f"{volume}@{event}")

        check_guests("boot")
        cluster.kill_nodes("gateway-0")
        cluster.start_nodes("gateway-0")
        check_guests("restart")

        # The host acknowledges the requests, and then never answers on those connections.
        cluster.pause_nodes("gateway-0")
        time.sleep(3)
        with drop_nbd_resets(cluster, "gateway-0"):
            cluster.kill_nodes("gateway-0")
            cluster.start_nodes("gateway-0")
            check_guests("silent_crash")

        for _ in range(10):  # The relays have no access to libvirt, so a pause would be permanent.
            cluster.run("relay", "restart")
            domain.wait_for_commits()
        check_guests("relay_upgrade")

        for has_gateway_outage in (False, True):
            for relay in cluster.run_json("relay", "list"):
                kill_relay_processes(relay, kills_store=True)
            wait_until(domain.is_paused, "the domain pauses")
            committed_count = domain.get_count("committed")
            if has_gateway_outage:
                cluster.kill_nodes("gateway-0")
            run_caldera("relay", "start", env=os.environ | {"LIBVIRT_DEFAULT_URI": domain.uri})
            if has_gateway_outage:
                time.sleep(15)  # The relay must keep resuming the domain until a gateway answers.
                cluster.start_nodes("gateway-0")
            wait_until(lambda: domain.get_count("committed") > committed_count + 1,
                       "the relay resumes the domain")
            check_guests("relay_restart_in_outage" if has_gateway_outage else "relay_restart")

        for size in (2 * GIB, 3 * GIB):
            for volume in guests:
                cluster.run("volume", "resize", volume, "--size", size)
            assert cluster.run_json("guest", "resize", "--qmp", qmp_path) == [
                {"node_name": "disk0", "previous_size_bytes": size - GIB, "size_bytes": size}]
            run_caldera("guest", "resize", "--domain", "guest",
                        env=os.environ | {"LIBVIRT_DEFAULT_URI": domain.uri})
            for guest in guests.values():
                guest.wait_until(lambda: guest.get_count("block_count") * 4096 > 0.9 * size,
                                 "the file system has grown")
        check_guests("resize")


@pytest.mark.sanitized
def test_relay_keeps_its_secret_and_ends_with_its_attachment(cluster: Cluster,
                                                             relay_directory: Path) -> None:
    secret = cluster.create_attached_volume("vm", 8 * MIB).rsplit("-", 1)[1]
    for settings_format in ("qemu", "libvirt"):
        assert secret not in cluster.attach("vm", "--format", settings_format)
    uri = attach_through_relay(cluster, "vm")
    [relay] = cluster.run_json("relay", "list")
    assert secret not in Path(f"/proc/{relay['pid']}/cmdline").read_text()
    for suffix in (".sock", ".json"):
        assert Path(relay["socket"]).with_suffix(suffix).stat().st_mode & 0o777 == 0o600

    data = os.urandom(MIB)
    client = Client(uri)
    client.write(512, data)
    cluster.stop_all()  # It sends the relay SIGTERM.
    cluster.start_all()
    assert_same_data(client.read(512, MIB), data)

    cluster.attach("vm", "--force")
    with pytest.raises(nbd.Error, match="EPERM"):
        client.write(0, data)
    client.handle.shutdown()
    wait_until(lambda: not list(relay_directory.iterdir()), "the relay has removed itself")


def test_write_to_a_full_cluster_continues_when_space_returns(
        start_cluster: Callable[..., Cluster], relay_directory: Path) -> None:
    cluster = start_cluster(disk_size="32M")
    cluster.run("volume", "create", "vm", "--size", 32 * MIB)
    client = Client(attach_through_relay(cluster, "vm"))
    filler = Client(cluster.create_attached_volume("filler", GIB))
    data = os.urandom(32 * MIB)
    with pytest.raises(nbd.Error, match="ENOSPC"):
        for offset in range(0, GIB, 4 * MIB):
            filler.write(offset, data[:4 * MIB])
    with ThreadPoolExecutor() as executor:
        write = executor.submit(client.write, 0, data)
        wait_until(lambda: count_log_lines(relay_directory, "free space"), "the write gets ENOSPC")
        filler.discard(0, GIB)
        write.result()
    assert_same_data(client.read(0, len(data)), data)
