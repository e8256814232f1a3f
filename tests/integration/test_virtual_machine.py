"""A Linux guest with a database on a clone sees every fault and move only as a pause."""

import contextlib
import signal
import tempfile
from collections.abc import Callable
from pathlib import Path

from harness.cluster import Cluster
from harness.gateway_group import GROUP_NAME, find_holder, run_gateway_group
from harness.guest import Guest, build_disk_image, build_initramfs, check_disk_image


def test_guest_keeps_every_committed_transaction(start_cluster: Callable[..., Cluster],
                                                 scratch_directory: Path) -> None:
    cluster = start_cluster(gateways=3, disk_size="256M")
    initramfs, image = scratch_directory / "initramfs.cpio", scratch_directory / "image.raw"
    build_initramfs(initramfs)
    build_disk_image(image)
    cluster.run("volume", "import", image, "image")
    cluster.run("snapshot", "create", "image@base")
    cluster.run("volume", "clone", "image@base", "vm")

    with contextlib.ExitStack() as stack:
        def start_guest(name: str, volume: str, *arguments: str) -> Guest:
            disk_arguments = cluster.attach(volume, "--gateway", GROUP_NAME, "--format", "qemu")
            return stack.enter_context(
                Guest(scratch_directory / f"{name}.log", initramfs, disk_arguments, *arguments))

        def check_snapshot(guest: Guest, name: str) -> int:
            committed_count = guest.wait_for_commits()
            cluster.run("snapshot", "create", f"vm@{name}")
            cluster.run("volume", "export", f"vm@{name}", scratch_directory / f"{name}.raw")
            check_disk_image(scratch_directory / f"{name}.raw", committed_count)
            return committed_count

        stack.enter_context(run_gateway_group(cluster))
        source = start_guest("source", "vm")
        source.wait_for_commits()

        holder = find_holder(cluster, "vm")
        cluster.kill_nodes(holder)
        cluster.start_nodes(holder)
        check_snapshot(source, "restart")

        holder = find_holder(cluster, "vm")
        cluster.send_signal([holder], signal.SIGTERM)
        check_snapshot(source, "move")
        assert find_holder(cluster, "vm") != holder

        cluster.kill_nodes(find_holder(cluster, "vm"))
        check_snapshot(source, "takeover")
        cluster.start_nodes(holder)

        cluster.kill_nodes("storage-0", "storage-5", "storage-9")
        snapshot_count = check_snapshot(source, "degraded")

        # The path of a Unix socket is limited to 107 bytes.
        socket_path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "migration")
        destination = start_guest("destination", "vm", "-incoming", f"unix:{socket_path}")
        source.start_migration(socket_path)
        assert check_snapshot(destination, "migration") > source.get_count("committed")

        cluster.run("volume", "clone", "vm@degraded", "restored")
        restored = start_guest("restored", "restored")
        restored.wait_for_commits()
        assert restored.get_count("recovered") >= snapshot_count
