"""A Linux guest with a database on a clone sees every fault and move only as a pause."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.cluster import GIB, MIB, Cluster
from harness.gateway_group import find_holder, run_gateway_group, run_load_balancer
from harness.guest import KERNEL_CLIENT_SCRIPT, NETWORK_ARGUMENTS, build_disk_image, run_tool
from harness.hypervisor import Hypervisor


@pytest.fixture
def hypervisor(start_cluster: Callable[..., Cluster],
               scratch_directory: Path) -> Iterator[Hypervisor]:
    """Its cluster has a group of three gateways, and the clone `vm` of the image."""
    cluster = start_cluster(gateways=3, disk_size="256M")
    with contextlib.ExitStack() as stack:
        hypervisor = Hypervisor(cluster, scratch_directory, stack)
        cluster.run("volume", "clone", "image@base", "vm")
        stack.enter_context(run_gateway_group(cluster))
        yield hypervisor


def test_guest_keeps_every_committed_transaction(hypervisor: Hypervisor) -> None:
    cluster = hypervisor.cluster
    source = hypervisor.start_guest("vm")
    source.wait_for_commits()

    gateways = cluster.get_node_names("gateway")
    cluster.kill_nodes(*gateways)  # All of them, so that no other member takes over.
    cluster.start_nodes(*gateways)
    hypervisor.check_snapshot(source, "vm@restart")

    member = min(set(gateways) - {find_holder(cluster, "vm")})
    cluster.run("volume", "move", "vm", "--gateway", member)
    hypervisor.check_snapshot(source, "vm@move")
    assert find_holder(cluster, "vm") == member

    cluster.send_signal([member], signal.SIGTERM)
    hypervisor.check_snapshot(source, "vm@termination")
    assert find_holder(cluster, "vm") != member
    cluster.start_nodes(member)

    cluster.kill_nodes(find_holder(cluster, "vm"))  # It never returns.
    hypervisor.check_snapshot(source, "vm@takeover")

    cluster.kill_nodes("storage-0", "storage-5", "storage-9")
    snapshot_count = hypervisor.check_snapshot(source, "vm@degraded")

    destination, socket_path = hypervisor.start_destination("vm")
    source.start_migration(socket_path)
    source.wait_for_migration_status("completed")
    committed_count = source.get_count("committed")
    source.process.terminate()
    assert hypervisor.check_snapshot(destination, "vm@migration") > committed_count

    cluster.run("volume", "flatten", "vm", "--wait")
    cluster.run("volume", "delete", "image", "--yes")
    hypervisor.check_snapshot(destination, "vm@flattened")

    cluster.run("volume", "clone", "vm@degraded", "restored")
    restored = hypervisor.start_guest("restored")
    hypervisor.check_snapshot(restored, "restored@boot")
    assert restored.get_count("recovered") >= snapshot_count


def test_interrupted_migration_leaves_exactly_one_writer(hypervisor: Hypervisor) -> None:
    cluster = hypervisor.cluster
    source = hypervisor.start_guest("vm")
    source.wait_for_commits()

    destination, socket_path = hypervisor.start_destination("vm")
    hypervisor.check_snapshot(source, "vm@destination_opened")
    source.start_migration(socket_path, MIB)
    source.run_monitor_command("migrate_cancel")
    source.wait_for_migration_status("cancelled")
    hypervisor.check_snapshot(source, "vm@cancelled")

    destination, socket_path = hypervisor.start_destination("vm")
    source.start_migration(socket_path, MIB)
    destination.process.kill()
    source.wait_for_migration_status("failed")
    hypervisor.check_snapshot(source, "vm@destination_killed")

    destination, socket_path = hypervisor.start_destination("vm")
    source.start_migration(socket_path, MIB)
    cluster.kill_nodes(find_holder(cluster, "vm"))
    source.wait_for_commits()
    source.set_migration_bandwidth(GIB)
    source.wait_for_migration_status("completed")
    last_client = cluster.run_json("volume", "info", "vm")["clients"][-1]["client"]
    cluster.run("volume", "handover", "vm", "--client", last_client)
    hypervisor.check_snapshot(destination, "vm@gateway_killed")

    # A source that is resumed by mistake must not modify the disk.
    source.run_monitor_command("cont")
    source.wait_until(lambda: "I/O error" in source.read_console(), "the source's writes fail")
    hypervisor.check_snapshot(destination, "vm@source_resumed")

    source = destination
    _, socket_path = hypervisor.start_destination("vm")
    source.start_migration(socket_path, MIB)
    committed_count = source.get_count("committed")
    source.process.kill()
    rebooted = hypervisor.start_guest("vm")
    hypervisor.check_snapshot(rebooted, "vm@source_killed")
    assert rebooted.get_count("recovered") >= committed_count


def test_qemu_and_kernel_clients_only_pause_during_a_gateway_outage(hypervisor: Hypervisor) -> None:
    """The longer outages exceed the default request timeouts of Linux, and those of a shard."""
    cluster = hypervisor.cluster
    uri = cluster.create_attached_volume("converted", GIB, "--gateway", "gateway-0")
    run_tool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", hypervisor.image, uri)
    guests = {"converted": hypervisor.start_guest("converted", gateway="gateway-0")}

    balancer = hypervisor.stack.enter_context(run_load_balancer(cluster, ["gateway-0"]))
    _, port = balancer.server_address
    export = urlsplit(cluster.attach("vm", "--gateway", "gateway-0")).path[1:]
    root_image = hypervisor.directory / "client.raw"
    build_disk_image(root_image, KERNEL_CLIENT_SCRIPT.format(port=port, export=export))
    guests["vm"] = hypervisor.run_qemu(
        f"-drive file={root_image},format=raw,if=virtio {NETWORK_ARGUMENTS}")

    for guest in guests.values():
        guest.wait_for_commits()
    for outage_seconds in (5, 45, 120):
        cluster.kill_nodes("gateway-0")
        time.sleep(outage_seconds)
        cluster.start_nodes("gateway-0")
        for volume, guest in guests.items():
            hypervisor.check_snapshot(guest, f"{volume}@outage{outage_seconds}")
