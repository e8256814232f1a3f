"""Starts guests on the volumes of a cluster, with the settings that Caldera prints."""

import contextlib
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.gateway_group import GROUP_NAME
from harness.guest import Guest, build_disk_image, build_initramfs, check_disk_image


class Hypervisor:
    """Runs guests until `stack` closes. The cluster gets their image as image@base."""

    def __init__(self, cluster: Cluster, directory: Path, stack: contextlib.ExitStack,
                 setup_script: str = "") -> None:
        self.cluster = cluster
        self.directory = directory
        self.stack = stack
        self.guest_count = 0
        self.initramfs, self.image = directory / "initramfs.cpio", directory / "image.raw"
        build_initramfs(self.initramfs)
        build_disk_image(self.image, setup_script)
        cluster.run("volume", "import", self.image, "image")
        cluster.run("snapshot", "create", "image@base")

    def run_qemu(self, disk_arguments: str, *arguments: str) -> Guest:
        self.guest_count += 1
        console_path = self.directory / f"console{self.guest_count}.log"
        return self.stack.enter_context(
            Guest(console_path, self.initramfs, disk_arguments, *arguments))

    def start_guest(self, volume: str, *arguments: str, gateway: str = GROUP_NAME) -> Guest:
        return self.run_qemu(self.cluster.attach(volume, "--gateway", gateway, "--format", "qemu"),
                             *arguments)

    def start_destination(self, volume: str) -> tuple[Guest, Path]:
        """Returns a guest that waits for a migration, and its socket."""
        # The path of a Unix socket is limited to 107 bytes.
        socket_path = Path(self.stack.enter_context(tempfile.TemporaryDirectory()), "migration")
        return self.start_guest(volume, "-incoming", f"unix:{socket_path}"), socket_path

    def check_snapshot(self, guest: Guest, snapshot: str) -> int:
        """Takes and checks a snapshot of the running guest. Returns its committed transactions."""
        committed_count = guest.wait_for_commits()
        path = self.directory / f"{snapshot}.raw"
        self.cluster.run("snapshot", "create", snapshot)
        self.cluster.run("volume", "export", snapshot, path)
        check_disk_image(path, committed_count)
        path.unlink()
        return committed_count
