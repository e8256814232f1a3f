"""Guests that the gateway does not know, because they have sent no write."""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.gateway_group import find_holder, run_gateway_group
from harness.known_issue import check_promise, expect_failure
from harness.qemu_disk import open_qemu_disk
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from known_issues.test_refused_writers import format_direct_drive
from test_hypervisor_settings import attach_through_relay

MAX_UNUSED_SUCCESSOR_COUNT = 16


def check_detach_is_refused(cluster):
    result = cluster.run("volume", "detach", "vm", expected_status=None)
    check_promise(result.returncode != 0, "the detach needed no --force")
    assert "a writer" in result.stderr


@expect_failure("a client without a relay reconnects only at its next request")
def test_detach_of_a_direct_guest_needs_force_after_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with open_qemu_disk(cluster.create_attached_volume("vm", MIB), bytes(MIB)) as guest:
        guest.write_and_verify()
        cluster.restart_gateways()
        cluster.run("node", "wait", "gateway-0")

        check_detach_is_refused(cluster)


@expect_failure("a client without a relay reconnects only at its next request")
def test_detach_of_a_direct_guest_needs_force_after_a_move(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with (run_gateway_group(cluster),
          open_qemu_disk(cluster.create_attached_volume("vm", MIB), bytes(MIB)) as guest):
        guest.write_and_verify()
        [member] = set(cluster.get_node_names("gateway")) - {find_holder(cluster, "vm")}
        wait_until(lambda: cluster.run("volume", "move", "vm", "--gateway", member,
                                       expected_status=None).returncode == 0,
                   f"{member} is a member of the group")

        check_detach_is_refused(cluster)


@expect_failure("a client without a relay that has not written is indistinguishable from a reader")
def test_detach_of_a_direct_guest_needs_force_after_its_migration(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    with run_qemu(format_direct_drive(cluster.attach("vm")) + " -incoming defer") as destination:
        with run_qemu(format_direct_drive(source_uri)) as source:
            assert "wrote" in source.run_io("write 0 4k")
            source.start_slow_migration(destination)
            source.finish_migration(destination)
        assert "read 4096" in destination.run_io("read 0 4k")

        check_detach_is_refused(cluster)


@pytest.mark.parametrize("successor_count", [1, pytest.param(
    MAX_UNUSED_SUCCESSOR_COUNT, marks=expect_failure("the shard stores only 16 unused clients"))])
def test_unused_uri_survives_a_later_writer(start_cluster, successor_count):
    cluster = start_cluster(**SMALL_CLUSTER)
    unused_uri = cluster.create_attached_volume("vm", MIB)
    for _ in range(successor_count):
        cluster.attach("vm")
    later_uri = cluster.attach("vm")
    Client(later_uri).read(0, 4)
    cluster.restart_gateways()  # The first holder of an attachment knows all of its connections.
    Client(later_uri).write(0, b"data")

    outcome = try_write(Client(unused_uri), TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the unused URI got {outcome}")


@expect_failure("a relay refuses a guest with an earlier URI only if that URI is the writer")
def test_guest_writes_after_a_migration_back_to_a_host_on_which_it_never_wrote(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    first_host_uri = attach_through_relay(cluster, "vm")
    Client(first_host_uri).handle.shutdown()
    second_host = Client(attach_through_relay(cluster, "vm"))
    second_host.read(0, 4)
    destination = Client(first_host_uri)
    second_host.write(0, b"during the migration back")
    second_host.handle.shutdown()

    outcome = try_write(destination, TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the destination started, and then got {outcome}")
