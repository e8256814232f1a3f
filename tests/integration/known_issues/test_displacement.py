"""Stale writes that a gateway cannot distinguish from those of a new client."""

import time

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS


@expect_failure("a client without a relay resends a write without its age")
def test_resent_first_write_does_not_displace_a_resumed_source(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    source_uri = cluster.create_attached_volume("vm", MIB)
    Client(source_uri).write(0, b"before")
    destination_uri = cluster.attach("vm")
    destination = Client(destination_uri)
    cluster.restart_gateways()
    assert try_write(destination, TIMEOUT_SECONDS) != "ok"
    time.sleep(1)
    source = Client(source_uri)
    source.write(0, b"source")
    try_write(Client(destination_uri), TIMEOUT_SECONDS)

    check_promise(try_write(source, TIMEOUT_SECONDS) == "ok", "the source is displaced")
