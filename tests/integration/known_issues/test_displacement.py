"""Stale writes that a gateway cannot distinguish from valid ones.

The first test's two cases send the same requests to the gateway, and need opposite results.
"""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize("is_displaced", [False, pytest.param(True, marks=expect_failure(
    "a connection does not say which client of its URI has opened it", is_strict=True))])
def test_only_the_writer_of_a_shared_uri_can_reconnect_and_write(start_cluster, is_displaced):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    clients = [Client(uri), Client(uri)]
    for client in clients:
        client.write(0, b"data")
    cluster.restart_gateways()

    outcome = try_write(Client(uri), TIMEOUT_SECONDS)  # Either client's next connection.
    check_promise(outcome == ("EPERM" if is_displaced else "ok"), f"the write got {outcome}")


@expect_failure("a tool's connection has the same bytes as the idle owner's reconnection")
def test_tool_on_the_uri_of_a_disconnected_owner_releases_nothing(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    owner = Client(uri)
    owner.write(0, b"owner")
    cluster.restart_gateways()
    Client(uri).disconnect()

    check_promise(cluster.get_clients("vm")[0]["is_owner"], "the owner has lost the lock")
