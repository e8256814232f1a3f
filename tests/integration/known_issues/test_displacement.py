"""Stale writes that a gateway cannot distinguish from valid ones.

Each test's two cases send the same requests to the gateway, and need opposite results.
"""

import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize("is_resent", [False, pytest.param(True, marks=expect_failure(
    "a client without a relay resends a write without its age"))])
def test_only_a_new_first_write_displaces_the_source(start_cluster, is_resent):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    Client(source_uri).write(0, b"before")
    destination_uri = cluster.attach("vm")
    destination = Client(destination_uri)
    cluster.restart_gateways()
    if is_resent:
        assert try_write(destination, TIMEOUT_SECONDS) != "ok"
    time.sleep(1)
    source = Client(source_uri)
    source.write(0, b"source")
    try_write(Client(destination_uri), TIMEOUT_SECONDS)

    outcome = try_write(source, TIMEOUT_SECONDS)
    check_promise(outcome == ("ok" if is_resent else "EPERM"), f"the source got {outcome}")


@pytest.mark.parametrize("is_displaced", [False, pytest.param(True, marks=expect_failure(
    "a connection does not say which client of its URI has opened it"))])
def test_only_the_writer_of_a_shared_uri_can_reconnect_and_write(start_cluster, is_displaced):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    clients = [Client(uri), Client(uri)]
    for client in clients:
        client.write(0, b"data")
    cluster.restart_gateways()

    outcome = try_write(Client(uri), TIMEOUT_SECONDS)  # Either client's next connection.
    check_promise(outcome == ("EPERM" if is_displaced else "ok"), f"the write got {outcome}")
