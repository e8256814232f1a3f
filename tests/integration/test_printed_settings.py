"""QEMU and libvirt accept the printed settings without an edit."""

import contextlib
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.libvirt import run_libvirt_daemon
from harness.load import run_tool
from harness.qemu_process import run_qemu
from harness.waiting import TIMEOUT_SECONDS
from test_guest_ownership import cluster

__all__ = ["cluster"]  # A fixture.


def add_relay(cluster, uri, settings_format, *options):
    return run_tool(cluster.binary, "relay", "add", "--format", settings_format, *options,
                    input=uri)


@contextlib.contextmanager
def run_domain(disk_elements):
    """Yields a function that runs virsh for the domain."""
    with tempfile.TemporaryDirectory() as name, run_libvirt_daemon(Path(name)) as uri:
        path = Path(name, "domain.xml")
        path.write_text(f"""<domain type='qemu'>
            <name>guest</name><memory>65536</memory><os><type arch='x86_64'>hvm</type></os>
            <devices>{disk_elements}</devices></domain>""")
        run_tool("virsh", "--connect", uri, "create", "--validate", "--paused", path)
        try:
            yield lambda command, *arguments: run_tool("virsh", "--connect", uri, command, "guest",
                                                       *arguments)
        finally:
            run_tool("virsh", "--connect", uri, "destroy", "guest")


@pytest.mark.parametrize("target", [("vm@base",), ("vm", "--read-only")])
def test_guest_starts_with_the_settings_for_a_read_only_uri(cluster, target):
    cluster.run("snapshot", "create", "vm@base")
    uri = cluster.attach(*target)
    with run_qemu(add_relay(cluster, uri, "qemu")) as guest:
        assert "read 4096" in guest.run_io("read 0 4k")
    with run_domain(add_relay(cluster, uri, "libvirt")) as run_virsh:
        assert "<readonly/>" in run_virsh("dumpxml")


def test_settings_for_an_unreachable_gateway_come_with_a_notice(cluster):
    uri = cluster.attach("vm")
    cluster.kill_nodes("gateway-0")
    result = subprocess.run([cluster.binary, "relay", "add", "--format=qemu"], input=uri, text=True,
                            capture_output=True, check=True, timeout=TIMEOUT_SECONDS)
    assert "writable" in result.stderr and "read-only" not in result.stdout


def test_read_only_and_writable_elements_of_one_host_keep_their_access(cluster):
    paths = [cluster.attach("vm", "--format=libvirt", *options).split("socket='")[1].split("'")[0]
             for options in [(), ("--read-only",)] * 2]
    assert [Client(f"nbd+unix:///?socket={path}").handle.is_read_only() for path in paths] == [
        False, True] * 2


def test_separately_attached_disks_fit_one_guest(cluster):
    cluster.run("volume", "create", "data", "--size", MIB)

    def attach_disks(settings_format):
        return " ".join([cluster.attach("vm", "--format", settings_format),
                         cluster.attach("data", "--format", settings_format, "--disk-index", 1)])

    with run_qemu(attach_disks("qemu")) as guest:
        assert [guest.run_command("qom-get", {"path": device["qdev"],
                                              "property": "physical_block_size"})
                for device in guest.run_command("query-block")] == [BLOCK_SIZE] * 2
    with run_domain(attach_disks("libvirt")) as run_virsh:
        tree = run_virsh("qemu-monitor-command", "--hmp", "info qtree")
        assert tree.count(f"physical_block_size = {BLOCK_SIZE}") >= 2
        assert "vdb" in run_virsh("domblklist")
