"""A libvirt domain continues after its relay is killed or upgraded."""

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
from harness.cluster import MIB, Cluster, run_caldera
from harness.guest import run_tool
from harness.libvirt import DAEMON_USER, run_libvirt_daemon
from harness.relay import kill_relay_processes
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_guest_ownership import has_waiter
from test_relay_upgrade import upgrade_cluster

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
    """It is destroyed when `stack` closes."""

    def __init__(self, stack, cluster, has_written=True):
        self.cluster, self.stack = cluster, stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.uri = stack.enter_context(run_libvirt_daemon(self.directory))
        self.daemons = stack.enter_context(contextlib.ExitStack())
        self.console_path = self.directory / "console.log"
        cluster.run("volume", "create", "system", "data", "--size", 16 * MIB)
        client = Client(cluster.attach("system"))
        client.write(0, BOOT_SECTOR)
        client.handle.shutdown()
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
        for disk_index in range(2 if has_written else 0):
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

    def kill_relay(self, disk_index, kills_store=True):
        socket_path = str(Path(self.socket_paths[disk_index]).resolve())
        kill_relay_processes(next(relay for relay in self.cluster.run_json("relay", "list")
                                  if relay["socket"] == socket_path), kills_store)

    def start_relays(self, command="start"):
        """Their calls of virsh are recorded for count_virsh_calls()."""
        wrapper_path = self.directory / "virsh"
        # A relay can poll while the directory is deleted, so the wrapper must not create a file.
        wrapper_path.write_text(
            f'#!/bin/sh\necho "$@" | dd of={self.directory}/calls oflag=append '
            f'conv=nocreat,notrunc status=none\nexec {shutil.which("virsh")} "$@"\n')
        wrapper_path.chmod(0o755)
        (self.directory / "calls").touch()
        run_caldera("relay", command, env=os.environ | {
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

    [attachment] = domain.cluster.run_json("volume", "attach", "system")
    domain.cluster.run("volume", "handover", "system", "--client", attachment["client"])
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


@pytest.mark.parametrize("has_written", [False, True])
@pytest.mark.parametrize("kills_store", [False, True])
def test_write_during_a_kill_of_the_relay_completes(start_cluster, has_written, kills_store):
    with contextlib.ExitStack() as stack:
        domain = TwoDiskDomain(stack, start_cluster(**SMALL_CLUSTER), has_written)
        write_count = domain.count_writes()
        domain.kill_relay(0, kills_store)
        domain.begin_write(0)
        if kills_store:
            wait_until(lambda: "I/O error" in domain.get_state(), "the write fails")
        else:
            time.sleep(1)
            assert domain.get_state() == "running (booted)"
        domain.start_relays()
        wait_until(lambda: domain.count_writes() > write_count, "the write completes")
        assert kills_store or domain.count_virsh_calls("\n") == 0


def test_resumed_domain_does_not_replace_a_write_of_the_owner(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with contextlib.ExitStack() as stack:
        domain = TwoDiskDomain(stack, cluster, has_written=False)
        source = Client(cluster.attach("system"))
        domain.kill_relay(0)
        domain.begin_write(0)
        wait_until(lambda: "I/O error" in domain.get_state(), "the write fails")
        source.write(4096, b"source")
        domain.start_relays()
        wait_until(lambda: "running" in domain.get_state(), "the relay resumes the domain")
        wait_until(lambda: has_waiter(cluster, "system"), "the resent write waits")
        source.write(MIB, b"later")
        wait_until(lambda: "I/O error" in domain.get_state(), "the resent write fails")
        assert (source.read(4096, 6), domain.count_writes()) == (b"source", 0)


def test_relay_does_not_poll_for_a_domain_that_virsh_cannot_see(domain):
    domain.kill_relay(0)
    session_uri, domain.uri = domain.uri, "test:///default"
    domain.start_relays()
    domain.uri = session_uri
    wait_until(lambda: domain.count_virsh_calls("dumpxml"), "the relay searches for the domain")
    time.sleep(3)
    assert domain.count_virsh_calls("\n") == 2


@pytest.mark.previous_release
@pytest.mark.parametrize("has_written", [False, True])
def test_domain_survives_the_upgrade_of_its_relay(scratch_directory, has_written):
    with (run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old_cluster,
          contextlib.ExitStack() as stack):
        domain = TwoDiskDomain(stack, old_cluster, has_written)
        upgrade_cluster(Cluster(old_cluster.directory))
        for disk_index in (0, 1, 0):
            write_count = domain.count_writes()
            domain.start_relays("restart")
            domain.begin_write(disk_index)
            wait_until(lambda: domain.count_writes() > write_count, "the write completes")
