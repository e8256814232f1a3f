"""A libvirt domain reconnects long before it resends its failed first write."""

import contextlib
import json
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues.test_libvirt_domain import BOOT_SECTOR, BootSectorDomain, kill_relay

STOP_REQUEST = '{"execute": "stop"}'  # It flushes all disks.


@pytest.mark.parametrize("command", ["domstats", "dump", "stop", "resize", "restart"])
def test_failed_first_write_does_not_replace_a_later_one(start_cluster, relay_directory,
                                                         monkeypatch, command):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", 16 * MIB))
    source.write(0, BOOT_SECTOR)
    with contextlib.ExitStack() as stack:
        domain = BootSectorDomain(stack, cluster)
        monkeypatch.setenv("LIBVIRT_DEFAULT_URI", domain.uri)
        [writers_path] = relay_directory.glob("*.writers")

        def get_guest_socket():
            return json.loads(writers_path.read_text())["open_guests"][0]["idle_socket"]

        def reconnect_domain():
            previous_socket = get_guest_socket()
            domain.start_relay()
            domain.run_virsh("qemu-monitor-command", "guest", STOP_REQUEST)
            wait_until(lambda: get_guest_socket() != previous_socket, "the domain reconnects")

        source.write(BLOCK_SIZE, b"source")
        reconnect_domain()
        if command == "restart":
            kill_relay(cluster)
            reconnect_domain()
        elif command == "resize":
            cluster.run("guest", "resize", "--domain", "guest", expected_status=None)
        elif command == "dump":
            domain.run_virsh("dump", "guest", domain.console_path.with_name("core"))
        elif command == "stop":
            domain.run_virsh("qemu-monitor-command", "guest", STOP_REQUEST)
        else:
            domain.run_virsh(command, "guest")
        time.sleep(3)  # Longer than the 2 s for a resent write.
        domain.run_virsh("resume", "guest")
        wait_until(lambda: domain.has_written() or domain.is_paused(), "the write ends")

        assert source.read(BLOCK_SIZE, 6) == b"source"
