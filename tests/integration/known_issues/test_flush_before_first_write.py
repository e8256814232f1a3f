"""A domain that has no failed write reconnects with a flush, and writes much later."""

import contextlib
import json
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues import test_libvirt_domain
from known_issues.test_libvirt_domain import BOOT_SECTOR, BootSectorDomain, kill_relay


class IdleDomain(BootSectorDomain):
    """Has booted, and has issued no write."""

    def __init__(self, stack, cluster, monkeypatch):
        def interrupt_setup(_cluster):
            raise InterruptedError

        monkeypatch.setattr(test_libvirt_domain, "kill_relay", interrupt_setup)
        with contextlib.suppress(InterruptedError):
            super().__init__(stack, cluster)


@pytest.mark.parametrize("trigger", ["none", pytest.param(
    "source_write", marks=expect_failure("a first write is dated to the reconnection"))])
def test_first_write_follows_a_flush(start_cluster, relay_directory, monkeypatch, trigger):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", 16 * MIB))
    source.write(0, BOOT_SECTOR)
    with contextlib.ExitStack() as stack:
        domain = IdleDomain(stack, cluster, monkeypatch)
        [writers_path] = relay_directory.glob("*.writers")

        def get_guest_socket():
            return json.loads(writers_path.read_text())["open_guests"][0]["idle_socket"]

        def flush_disks():
            domain.run_virsh("suspend", "guest")
            domain.run_virsh("resume", "guest")

        previous_socket = get_guest_socket()
        kill_relay(cluster)
        domain.start_relay()
        flush_disks()
        wait_until(lambda: get_guest_socket() != previous_socket, "the domain reconnects")
        flush_disks()
        time.sleep(3)
        if trigger == "source_write":
            source.write(MIB, b"source")
        source.handle.shutdown()
        time.sleep(3)
        domain.run_virsh("send-key", "guest", "KEY_A")
        wait_until(lambda: domain.has_written() or domain.is_paused(), "the write ends")

        check_promise(domain.has_written(), "the write was refused")
