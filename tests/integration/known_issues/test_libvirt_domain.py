"""A libvirt domain whose first write is issued while its relay is down."""

import contextlib
import os
import signal
import tempfile
from pathlib import Path

import pytest

from harness.client import Client
from harness.cluster import MIB, run_caldera
from harness.guest import run_tool
from harness.known_issue import check_promise_within, expect_failure
from harness.libvirt import run_libvirt_daemon
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

# Prints "R", waits for a key, writes itself to offset 4096 of its disk, and prints "W".
BOOT_SECTOR = bytes.fromhex(
    "31c0 8ec0"  # es = 0
    "baf803 b052 ee"  # out 0x3f8, 'R'
    "30e4 cd16"  # int 0x16: read a key
    "b80103 bb007c b90900 ba8000 cd13"  # int 0x13: write es:0x7c00 to sector 9 of drive 0x80
    "baf803 b057 ee"  # out 0x3f8, 'W'
    "f4 ebfd"  # hlt in a loop
).ljust(510, b"\0") + b"\x55\xaa"


def kill_relay(cluster):
    os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGKILL)
    wait_until(lambda: not cluster.run_json("relay", "list")[0]["pid"], "the relay exits")


class BootSectorDomain:
    """Is paused at its first write, with a killed relay. It is destroyed when `stack` closes."""

    def __init__(self, stack, cluster):
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.uri = stack.enter_context(run_libvirt_daemon(directory))
        self.console_path = directory / "console.log"
        (directory / "domain.xml").write_text(f"""<domain type='qemu'>
            <name>guest</name><memory>65536</memory><os><type arch='x86_64'>hvm</type></os>
            <devices>
              {cluster.attach("vm", "--format=libvirt")}
              <serial type='file'><source path='{self.console_path}'/></serial>
            </devices></domain>""")
        self.run_virsh("create", directory / "domain.xml")
        stack.callback(self.run_virsh, "destroy", "guest")
        wait_until(lambda: "R" in self.console_path.read_text(), "the domain boots")
        kill_relay(cluster)
        self.run_virsh("send-key", "guest", "KEY_A")
        wait_until(self.is_paused, "the write fails")

    def run_virsh(self, *arguments):
        return run_tool("virsh", "--connect", self.uri, *arguments).decode().strip()

    def is_paused(self):
        return self.run_virsh("domstate", "guest") == "paused"

    def has_written(self):
        return "W" in self.console_path.read_text()

    def start_relay(self):
        run_caldera("relay", "start", env=os.environ | {"LIBVIRT_DEFAULT_URI": self.uri})


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@pytest.fixture
def source(cluster):
    client = Client(cluster.create_attached_volume("vm", 16 * MIB))
    client.write(0, BOOT_SECTOR)
    return client


@pytest.fixture
def domain(cluster, source):
    with contextlib.ExitStack() as stack:
        yield BootSectorDomain(stack, cluster)


@expect_failure("the relay cannot know when a domain's failed first write was issued")
def test_restarted_relay_resumes_a_domain_that_has_not_written(domain):
    domain.start_relay()

    check_promise_within(10, domain.has_written, "the domain is paused")
