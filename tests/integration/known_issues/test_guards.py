"""Guards that approve an unsafe change."""

import os
import signal

import pytest

from harness.client import Client
from harness.cluster import GIB, MIB
from harness.known_issue import check_promise, expect_failure
from harness.qemu_process import run_qemu
from harness.scenarios import (SMALL_CLUSTER, can_read, reconfigure_nodes, restart_on_blank_disks,
                               try_write)
from harness.waiting import wait_until
from test_hypervisor_settings import attach_through_relay


def is_accepted(cluster, *arguments):
    return cluster.run(*arguments, expected_status=None).returncode == 0


def fill_cluster(cluster, fraction):
    cluster.wait_until_healthy()
    client = Client(cluster.create_attached_volume("vm", GIB))
    for offset in range(0, int(fraction * cluster.get_status()["writable_bytes"]), MIB):
        client.write(offset, b"f" * MIB)
    cluster.run("node", "wait", *cluster.get_node_names("storage"))  # For their used space.


@expect_failure("the guards count a moved disk's new host, and placement counts its old one")
@pytest.mark.parametrize("command", ["safe-to-stop", "drain"])
def test_accepted_change_after_a_disk_move_keeps_writes(start_cluster, command):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    hosts = {name: node["host"] for name, node in cluster.get_nodes().items()}
    cluster.set_config_value("storage-1", "host", hosts["storage-0"])
    cluster.set_config_value("storage-1", "rack", "rack-0")
    restart_on_blank_disks(cluster, "storage-1")
    cluster.run("node", "wait", "storage-1")
    reconfigure_nodes(cluster, "storage-1", host=hosts["storage-1"], rack="rack-1")
    client = Client(cluster.create_attached_volume("vm", MIB))

    if is_accepted(cluster, "node", command, "storage-5"):
        cluster.kill_nodes("storage-5")
    check_promise(try_write(client, 10) == "ok", "writes stall")


@expect_failure("a drain checks the space of the remaining hosts, and not that of each rack")
def test_drain_that_ends_rack_tolerance_is_refused(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 18})
    names = iter(cluster.get_node_names("storage"))
    for index, count in enumerate((7, 3, 3, 2, 3)):
        reconfigure_nodes(cluster, *(next(names) for _ in range(count)), rack=f"uneven-{index}")
    fill_cluster(cluster, 0.68)

    check_promise(not is_accepted(cluster, "node", "drain", "--rack", "uneven-4"),
                  "the 8 hosts of the small racks cannot hold 8 fragments of each chunk")


@expect_failure("a drain skips its space check for nodes that are down")
def test_drain_of_down_nodes_does_not_fill_the_cluster(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14, "disk_size": "48M"})
    fill_cluster(cluster, 0.86)
    names = ("storage-0", "storage-1")
    cluster.kill_nodes(*names)
    is_draining = is_accepted(cluster, "node", "drain", *names)
    cluster.start_nodes(*names)
    if is_draining:
        cluster.run("node", "drain", *names, "--wait", "--timeout", 20, expected_status=None)

    outcome = try_write(Client(cluster.attach("vm")), 15, GIB - 16 * MIB, 16 * MIB)
    check_promise(outcome == "ok", f"16 MiB of new data got {outcome}")


@expect_failure("placement ignores maintenance")
def test_data_written_during_maintenance_is_readable_without_its_nodes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 18})
    names = cluster.get_node_names("storage")[-4:]
    cluster.run("maintenance", "start", *names)
    cluster.restart_gateways()
    uri = cluster.create_attached_volume("vm", 24 * MIB)
    Client(uri).write(0, b"m" * 24 * MIB)
    cluster.kill_nodes(*names)

    check_promise(can_read(uri, 10, 24 * MIB), "reads stall")


@expect_failure("the guard counts only connections that have written")
def test_detach_of_a_running_guest_needs_force_after_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm"))
    guest.write(0, b"data")
    cluster.restart_gateways()
    assert guest.read(0, 4) == b"data"

    check_promise(not is_accepted(cluster, "volume", "detach", "vm"), "the guest was detached")


@expect_failure("a restarted relay does not know of a guest that has not reconnected")
def test_removal_of_a_restarted_relay_with_an_idle_guest_needs_force(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_qemu(cluster.attach("vm", "--format=qemu") + " -S") as guest:
        assert guest.run_io("write 0 4k").startswith("wrote")
        (relay,) = cluster.run_json("relay", "list")
        os.kill(relay["pid"], signal.SIGKILL)
        wait_until(lambda: not cluster.run_json("relay", "list")[0]["pid"], "the relay exits")
        cluster.run("relay", "start")

        check_promise(not is_accepted(cluster, "relay", "remove", relay["name"]),
                      "the relay was removed")
