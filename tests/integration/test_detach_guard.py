"""The guard of `volume detach` for a writer whose lease or connection has been replaced."""

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until
from test_hypervisor_settings import attach_through_relay


def assert_detach_is_refused(cluster):
    message = cluster.run("volume", "detach", "vm", expected_status=1).stderr
    assert "a writer" in message or "is the owner" in message


@pytest.mark.skipif(not CAN_PARTITION, reason="nft needs root")
def test_detach_needs_force_during_a_handover(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"a" * BLOCK_SIZE)
    with drop_packets(cluster, ["gateway-0"], ["storage-1"]):
        assert_detach_is_refused(cluster)
        restart_on_blank_disks(cluster, "storage-0")
        wait_until(lambda: "tail handed over" in cluster.read_logs()["gateway-0"],
                   "the gateway hands the tail over")
        assert_detach_is_refused(cluster)

    client.write(0, b"b" * BLOCK_SIZE)


def test_detach_of_a_running_guest_needs_force_after_a_gateway_restart(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    guest = Client(attach_through_relay(cluster, "vm"))
    guest.write(0, b"data")
    cluster.restart_gateways()
    cluster.run("node", "wait", "gateway-0")
    assert guest.read(0, 4) == b"data"

    assert_detach_is_refused(cluster)
    guest.write(0, b"more")


@pytest.mark.parametrize("options", [(), ("--shared",)], ids=["exclusive", "shared"])
def test_reconnected_writer_prevents_a_detach_until_it_disconnects(start_cluster, options):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB, *options)
    Client(uri).write(0, b"data")
    cluster.restart_gateways()
    cluster.run("node", "wait", "gateway-0")
    client = Client(uri)
    assert client.read(0, 4) == b"data"

    assert_detach_is_refused(cluster)
    del client
    cluster.run("volume", "detach", "vm")
