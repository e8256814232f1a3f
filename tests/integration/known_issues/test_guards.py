"""Guards that approve an unsafe change."""

import os
import signal

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise, check_promise_within, expect_failure
from harness.qemu_process import run_qemu
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_hypervisor_settings import attach_through_relay


def is_accepted(cluster, *arguments):
    return cluster.run(*arguments, expected_status=None).returncode == 0


@expect_failure("a relay reconnects only at the next request of its guest")
def test_detach_of_an_idle_guest_needs_force_after_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm"))
    guest.write(0, b"data")
    cluster.restart_gateways()
    cluster.run("node", "wait", "gateway-0")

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


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("only the metadata nodes test whether a storage node is reachable")
def test_status_reports_a_storage_node_that_no_gateway_reaches(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    client = Client(cluster.create_attached_volume("vm", MIB))
    cluster.wait_until_healthy()

    def is_reported():
        client.write(0, b"data")
        return cluster.get_status()["health"] != "ok"

    with drop_packets(cluster, ["gateway-0", "worker-0"], ["storage-0"]):
        check_promise_within(30, is_reported, "health is ok")
