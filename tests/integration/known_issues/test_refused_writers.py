"""Valid writers that a gateway refuses, because it cannot distinguish them from stale ones."""

import contextlib
import os
import signal
import time
from urllib.parse import urlsplit

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB
from harness.gateway_group import run_gateway_group
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.qemu_process import run_qemu
from harness.releases import RELEASE_DIRECTORY
from harness.scenarios import SMALL_CLUSTER
from known_issues.test_guest_failover import make_relay_uri
from test_relay_claims import write_in_new_process
from test_relay_writers import read_output, run_guest
from test_replaced_relay import attach_for_qemu, begin_write


def format_direct_drive(uri, suffix=""):
    parts = urlsplit(uri)
    return (f"-drive if=virtio,driver=nbd,server.type=inet,server.host={parts.hostname},"
            f"server.port={parts.port},export={parts.path[1:]}{suffix}")


@pytest.mark.parametrize("is_group", [False, pytest.param(True, marks=expect_failure(
    "a group closes the connection to check that its client is alive"))])
def test_migration_of_a_guest_without_reconnect_delay(start_cluster, is_group):
    cluster = start_cluster(**SMALL_CLUSTER)
    with run_gateway_group(cluster) if is_group else contextlib.nullcontext():
        uri = cluster.create_attached_volume("vm", MIB)
        with (run_qemu(format_direct_drive(uri)) as source,
              run_qemu(format_direct_drive(cluster.attach("vm")) + " -incoming defer") as target):
            source.start_slow_migration(target)
            time.sleep(2.5)
            assert "wrote" in source.run_io("write -P 1 0 4k")
            source.finish_migration(target)
            outputs = [target.run_io(command) for command in ("write 0 4k", "read 0 4k")]
            check_promise("failed" not in "".join(outputs), f"the destination got {outputs}")


@expect_failure("nothing records the order of two writes while the relay is down")
def test_switchover_while_the_relay_of_the_destination_is_down(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    with run_guest(attach_for_qemu(cluster)) as destination:
        os.kill(cluster.run_json("relay", "list")[0]["pid"], signal.SIGKILL)
        source.write(0, b"before the switchover")
        begin_write(destination, 2)
        time.sleep(1)
        cluster.run("relay", "start")

        output = read_output(destination)
        check_promise("wrote" in output, f"the destination got {output}")


@pytest.mark.previous_release
@pytest.mark.parametrize("is_old_relay", [False, pytest.param(True, marks=expect_failure(
    "the revocation check of a relay of release 0.2.0 counts as a connection"))])
def test_guest_starts_after_its_disk_is_filled_through_another_uri(start_cluster, is_old_relay):
    cluster = start_cluster(**SMALL_CLUSTER)
    binary = RELEASE_DIRECTORY / "0.2.0/caldera" if is_old_relay else BINARY
    guest_uri = make_relay_uri(run_tool(binary, "relay", "add", "--format=qemu",
                                        input=cluster.create_attached_volume("vm", MIB)))
    time.sleep(7)  # An idle relay checks its URI after 5 s.
    assert "wrote" in write_in_new_process(cluster.attach("vm"), 1)
    check_promise("wrote" in write_in_new_process(guest_uri, 2), "the unused URI is displaced")
