"""A second guest with the URI of an owner that has no relay."""

import shlex

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB, Cluster
from harness.load import run_tool
from harness.relay import begin_write, has_output, read_output, run_guest, write_pattern
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_guest_ownership import has_waiter
from test_hosts_with_one_uri import DELIVERY_SECONDS, OTHER_HOST, OWNER_HOST, HostClient
from test_relay_upgrade import upgrade_cluster

RECONNECTION_SECONDS = 3  # A relay reconnects and resends within it.


def add_relay(uri: str) -> str:
    return shlex.split(run_tool(BINARY, "relay", "add", "--format=qemu", input=uri))[1]


@pytest.mark.previous_release
@pytest.mark.parametrize("is_idle", [False, True])
def test_other_host_waits_after_the_finalization(scratch_directory, is_idle):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        uri = old_cluster.create_attached_volume("vm", MIB)
        cluster = Cluster(old_cluster.directory)
        if is_idle:
            HostClient(uri, OWNER_HOST).write(0, b"owner")
        upgrade_cluster(cluster, ["metadata", "storage", "worker", "gateway"])
        owner = HostClient(uri, OWNER_HOST)
        if not is_idle:
            owner.write(0, b"owner")
        upgrade_cluster(cluster, ["finalize"])

        assert try_write(HostClient(uri, OTHER_HOST), DELIVERY_SECONDS) == "timeout"
        assert try_write(owner, TIMEOUT_SECONDS) == "ok"


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_lost_connection_does_not_pass_the_lock_to_a_waiting_guest(start_cluster, restarts_gateway):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    owner = Client(uri)
    owner.write(0, b"owner")
    with run_guest(add_relay(uri)) as duplicate:
        begin_write(duplicate, 9)
        wait_until(lambda: has_waiter(cluster), "the duplicate waits")

        if restarts_gateway:
            cluster.restart_gateways()
        del owner

        assert not has_output(duplicate, RECONNECTION_SECONDS)
        assert try_write(Client(uri), TIMEOUT_SECONDS) == "ok"
        assert "not permitted" in read_output(duplicate)


def test_handover_to_the_owner_does_not_pass_the_lock_to_a_later_guest(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    owner = Client(uri)
    owner.write(0, b"owner")
    cluster.kill_nodes("gateway-0")
    cluster.start_nodes("gateway-0")

    cluster.run("volume", "handover", "vm", "--client", 0)  # The owner has not reconnected yet.

    with run_guest(add_relay(uri)) as duplicate:
        begin_write(duplicate, 9)
        wait_until(lambda: has_waiter(cluster) or has_output(duplicate, 0), "the write arrives")
        assert has_waiter(cluster), read_output(duplicate)
        assert try_write(Client(uri), TIMEOUT_SECONDS) == "ok"
        assert "not permitted" in read_output(duplicate)


def test_uri_of_a_crashed_owner_writes_through_a_relay(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    Client(uri).write(0, b"owner")
    wait_until(lambda: cluster.get_clients("vm")[0]["is_disconnected"], "the close is detected")

    with run_guest(add_relay(uri)) as guest:
        assert "wrote" in write_pattern(guest, 1)
