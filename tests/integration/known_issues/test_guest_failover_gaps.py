"""Guests of a gateway group that hang or lose a write, although a member serves correctly."""

import contextlib

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.firewall import drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import wait_until
from known_issues.test_guest_failover import needs_root, run_routed_group
from promises import faults
from test_delayed_commit import list_shard_followers
from test_hypervisor_settings import attach_through_relay


@needs_root
@pytest.mark.parametrize("is_metadata_cut, has_relay", [
    (True, True), (False, True), pytest.param(False, False, marks=expect_failure(
        "only a member that forwards a connection replaces the holder", is_strict=True))])
def test_guest_leaves_a_holder_that_reaches_no_storage_node(start_cluster, is_metadata_cut,
                                                            has_relay):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to, contextlib.ExitStack() as stack:
        guest = Client(attach_through_relay(cluster, "vm") if has_relay else cluster.attach("vm"))
        guest.write(0, b"data")
        for role in ["storage"] + ["metadata"] * is_metadata_cut:
            stack.enter_context(drop_packets(cluster, ["gateway-0"], cluster.get_node_names(role)))
        route_to("gateway-1")

        outcome = try_write(guest, 45)
        check_promise(outcome == "ok", f"the write got {outcome}")


@pytest.mark.parametrize("is_moved, has_relay", [
    (False, True), (True, True), pytest.param(True, False, marks=expect_failure(
        "a write that a direct client resends is indistinguishable from a new one",
        is_strict=True))])
def test_move_does_not_apply_a_shared_write_twice(start_cluster, is_moved, has_relay):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster):
        arguments = ("vm", "--force", "--shared")
        uri = attach_through_relay(cluster, *arguments) if has_relay else cluster.attach(*arguments)
        first, second = Client(uri), Client(uri)
        first.write(0, b"a" * BLOCK_SIZE)
        follower_names = list_shard_followers(cluster)
        with faults.pause_nodes(cluster, follower_names):
            cookie = first.begin_write(0, b"b" * 2 * BLOCK_SIZE)
            assert not first.poll_reply(cookie, 1.5)
            cluster.kill_nodes("storage-0")  # The late commit fails its verification.
        wait_until(lambda: second.read(0, 1) == b"b", "the unanswered write is visible")
        second.discard(0, BLOCK_SIZE)
        if is_moved:
            cluster.run("volume", "move", "vm", "--gateway", "gateway-1")
        cluster.start_nodes("storage-0")
        if has_relay:
            first.wait_for_reply(cookie)
        else:  # As QEMU does with reconnect-delay.
            first, second = Client(uri), Client(uri)
            first.write(0, b"b" * 2 * BLOCK_SIZE)
        assert second.read(BLOCK_SIZE, 1) == b"b"

        data = second.read(0, 1)
        check_promise(data == bytes(1), f"read {data} both before and after its discard")
