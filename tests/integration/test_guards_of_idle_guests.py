"""The guards of `volume detach` and `relay remove` for a guest that sends no write."""

import os
import signal
import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.gateway_group import find_holder, run_gateway_group
from harness.qemu_disk import open_qemu_disk
from harness.qemu_process import format_direct_drive, run_qemu
from harness.relay import attach_for_qemu, kill_relay, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_detach_guard import assert_detach_is_refused
from test_hypervisor_settings import attach_through_relay


def test_detach_of_an_idle_guest_needs_force_after_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm"))
    guest.write(0, b"data")
    cluster.restart_gateways()
    cluster.run("node", "wait", "gateway-0")

    assert_detach_is_refused(cluster)


@pytest.mark.parametrize("kills_store", [False, True])
def test_detach_of_an_idle_guest_needs_force_during_a_relay_restart(start_cluster, kills_store):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        kill_relay(cluster, kills_store)
        assert_detach_is_refused(cluster)
        cluster.run("relay", "start")
        time.sleep(3)
        assert_detach_is_refused(cluster)
        assert "wrote" in write_pattern(guest, 2)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_removal_of_a_killed_relay_with_an_idle_guest_needs_force(start_cluster, is_restarted):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_qemu(cluster.attach("vm", "--format=qemu") + " -S") as guest:
        assert guest.run_io("write 0 4k").startswith("wrote")
        (relay,) = cluster.run_json("relay", "list")
        os.kill(relay["pid"], signal.SIGKILL)
        wait_until(lambda: not cluster.run_json("relay", "list")[0]["pid"], "the relay exits")
        if is_restarted:
            cluster.run("relay", "start")

        assert "--force" in cluster.run("relay", "remove", relay["name"], expected_status=1).stderr
    if not is_restarted:  # Only a running relay releases the ownership of an exited guest.
        result = cluster.run("relay", "remove", relay["name"], expected_status=1)
        assert "relay start" in result.stderr
        cluster.run("relay", "start")
    cluster.run("relay", "remove", relay["name"])
    cluster.run("volume", "detach", "vm")


def test_detach_of_an_idle_guest_needs_force_after_a_move(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_gateway_group(cluster):
        cluster.run("volume", "create", "vm", "--size", MIB)
        guest = Client(attach_through_relay(cluster, "vm"))
        guest.write(0, b"data")
        [member] = set(cluster.get_node_names("gateway")) - {find_holder(cluster, "vm")}
        wait_until(lambda: cluster.run("volume", "move", "vm", "--gateway", member,
                                       expected_status=None).returncode == 0,
                   f"{member} is a member of the group")
        time.sleep(2)

        assert_detach_is_refused(cluster)


def test_detach_of_a_direct_guest_needs_force_after_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with open_qemu_disk(cluster.create_attached_volume("vm", MIB), bytes(MIB)) as guest:
        guest.write_and_verify()
        cluster.restart_gateways()
        cluster.run("node", "wait", "gateway-0")

        assert_detach_is_refused(cluster)


def test_detach_of_a_direct_guest_needs_force_after_a_move(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with (run_gateway_group(cluster),
          open_qemu_disk(cluster.create_attached_volume("vm", MIB), bytes(MIB)) as guest):
        guest.write_and_verify()
        [member] = set(cluster.get_node_names("gateway")) - {find_holder(cluster, "vm")}
        wait_until(lambda: cluster.run("volume", "move", "vm", "--gateway", member,
                                       expected_status=None).returncode == 0,
                   f"{member} is a member of the group")

        assert_detach_is_refused(cluster)


def test_detach_of_a_migrated_guest_needs_force(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    source_arguments = cluster.attach("vm", "--format=qemu")
    with run_qemu(cluster.attach("vm", "--format=qemu") + " -incoming defer") as destination:
        with run_qemu(source_arguments) as source:
            assert "wrote" in source.run_io("write 0 4k")
            source.start_slow_migration(destination)
            source.finish_migration(destination)
        assert "read 4096" in destination.run_io("read 0 4k")

        assert_detach_is_refused(cluster)


def test_detach_of_an_unwritten_shared_volume_needs_no_force(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    reader = Client(cluster.create_attached_volume("vm", MIB, "--shared"))
    reader.read(0, 1)

    cluster.run("volume", "detach", "vm")


def test_reader_of_a_snapshot_does_not_count_as_a_writer_of_its_volume(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.create_attached_volume("vm", MIB)
    cluster.run("snapshot", "create", "vm@base")
    reader = Client(cluster.run("snapshot", "attach", "vm@base").stdout.strip())

    cluster.run("volume", "detach", "vm")
    assert reader.read(0, 1) == b"\0"


def test_detach_of_a_direct_guest_needs_force_after_its_migration(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    with run_qemu(format_direct_drive(cluster.attach("vm")) + " -incoming defer") as destination:
        with run_qemu(format_direct_drive(source_uri)) as source:
            assert "wrote" in source.run_io("write 0 4k")
            source.start_slow_migration(destination)
            source.finish_migration(destination)
        assert "read 4096" in destination.run_io("read 0 4k")

        assert_detach_is_refused(cluster)


def test_only_a_direct_reader_from_before_the_release_prevents_a_detach(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"data")
    destination = Client(cluster.attach("vm"))
    read_only_client = Client(cluster.attach("vm", "--read-only"))
    source.disconnect()
    later_reader = Client(cluster.attach("vm"))
    assert_detach_is_refused(cluster)

    destination.disconnect()

    assert read_only_client.read(0, 4) == later_reader.read(0, 4) == b"data"
    cluster.run("volume", "detach", "vm")
