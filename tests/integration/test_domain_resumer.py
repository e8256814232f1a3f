"""The thread of a restarted relay that resumes a libvirt domain."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from harness.client import Client
from harness.cluster import MIB, run_caldera
from harness.guest import run_tool
from harness.libvirt import DAEMON_USER, run_libvirt_daemon
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

# Prints "R". For each key, it writes to the first ("b") or second ("a") disk, and prints "W".
BOOT_SECTOR = bytes.fromhex(
    "31c0 8ec0"  # es = 0
    "baf803 b052 ee"  # out 0x3f8, 'R'
    "30e4 cd16"  # int 0x16: read a key
    "2401 0c80 88c2 b600"  # dx = 0x80 | (key & 1)
    "b80103 bb007c b90900 cd13"  # int 0x13: write es:0x7c00 to sector 9
    "baf803 b057 ee"  # out 0x3f8, 'W'
    "ebe1"  # Jump to the next key.
).ljust(510, b"\0") + b"\x55\xaa"


class TwoDiskDomain:
    """Has written both of its disks. It is destroyed when `stack` closes."""

    def __init__(self, stack, cluster):
        self.cluster, self.stack = cluster, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.uri = stack.enter_context(run_libvirt_daemon(self.directory))
        self.daemons = stack.enter_context(contextlib.ExitStack())
        self.console_path = self.directory / "console.log"
        cluster.run("volume", "create", "system", "data", "--size", 16 * MIB)
        Client(cluster.attach("system")).write(0, BOOT_SECTOR)
        disks = cluster.run("volume", "attach", "system", "data", "--format=libvirt").stdout
        self.socket_paths = [part.split("'")[0] for part in disks.split("socket='")[1:]]
        for order, name in enumerate(["vda", "vdb"], 1):  # The BIOS has only the bootable disks.
            target = f"<target dev='{name}'"
            disks = disks.replace(target, f"<boot order='{order}'/>{target}")
        (self.directory / "domain.xml").write_text(f"""<domain type='qemu'>
            <name>guest</name><memory>65536</memory><os><type arch='x86_64'>hvm</type></os>
            <devices>
              {disks}<serial type='file'><source path='{self.console_path}'/></serial>
            </devices></domain>""")
        self.run_virsh("create", self.directory / "domain.xml")
        stack.callback(self.run_virsh, "destroy", "guest")
        wait_until(lambda: "R" in self.console_path.read_text(), "the domain boots")
        for disk_index in range(2):
            self.begin_write(disk_index)
            wait_until(lambda: self.count_writes() > disk_index, "the domain writes")

    def run_virsh(self, *arguments):
        return run_tool("virsh", "--connect", self.uri, *arguments).decode().strip()

    def get_state(self):
        return self.run_virsh("domstate", "--reason", "guest")

    def begin_write(self, disk_index):
        self.run_virsh("send-key", "guest", ["KEY_B", "KEY_A"][disk_index])

    def count_writes(self):
        return self.console_path.read_text().count("W")

    def get_relay_pid(self, disk_index):
        return next(relay["pid"] for relay in self.cluster.run_json("relay", "list")
                    if relay["socket"] == self.socket_paths[disk_index])

    def kill_relay(self, disk_index):
        os.kill(self.get_relay_pid(disk_index), signal.SIGKILL)
        wait_until(lambda: not self.get_relay_pid(disk_index), "the relay exits")

    def start_relays(self):
        """Their calls of virsh are recorded for count_virsh_calls()."""
        wrapper_path = self.directory / "virsh"
        wrapper_path.write_text(f'#!/bin/sh\necho "$@" >> {self.directory}/calls\n'
                                f'exec {shutil.which("virsh")} "$@"\n')
        wrapper_path.chmod(0o755)
        (self.directory / "calls").touch()
        run_caldera("relay", "start", env=os.environ | {
            "LIBVIRT_DEFAULT_URI": self.uri, "PATH": f"{self.directory}:{os.environ['PATH']}"})

    def count_virsh_calls(self, command):
        return (self.directory / "calls").read_text().count(command)

    @contextlib.contextmanager
    def stop_daemon(self):
        pid_path = self.directory / "libvirt/libvirtd.pid"
        socket_path = self.directory / "libvirt/libvirt-sock"
        os.kill(int(pid_path.read_text()), signal.SIGTERM)
        wait_until(lambda: not pid_path.exists(), "libvirtd exits")
        socket_path.unlink(missing_ok=True)
        try:
            yield
        finally:
            daemon = self.daemons.enter_context(subprocess.Popen(
                ["/usr/sbin/libvirtd"], cwd=self.directory, user=DAEMON_USER, group=DAEMON_USER,
                env={"PATH": os.environ["PATH"], "HOME": self.directory,
                     "XDG_RUNTIME_DIR": self.directory}))
            self.daemons.callback(daemon.terminate)
            wait_until(socket_path.exists, "libvirtd listens")


@pytest.fixture
def domain(start_cluster):
    with contextlib.ExitStack() as stack:
        yield TwoDiskDomain(stack, start_cluster(**SMALL_CLUSTER))


def test_domain_stays_paused_after_an_error_of_another_disk(domain):
    domain.kill_relay(1)
    domain.start_relays()

    Client(domain.cluster.attach("system")).write(MIB, b"another host")
    domain.begin_write(0)
    wait_until(lambda: "I/O error" in domain.get_state(), "the write fails")
    poll_count = domain.count_virsh_calls("domstate")
    wait_until(lambda: domain.count_virsh_calls("domstate") > poll_count + 2, "the relay polls")

    assert domain.count_virsh_calls("resume") == 0


def test_domain_is_resumed_after_a_restart_of_libvirtd(domain):
    domain.kill_relay(0)
    domain.begin_write(0)
    wait_until(lambda: "I/O error" in domain.get_state(), "the write fails", 30)

    with domain.stop_daemon():
        domain.start_relays()
        time.sleep(8)

    wait_until(lambda: domain.count_writes() == 3, "the relay resumes the domain")
