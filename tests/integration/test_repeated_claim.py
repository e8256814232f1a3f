"""The liveness check of a first write after the writer's relay has claimed the volume again."""

import time

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS
from known_issues.test_guest_failover import run_routed_group
from test_hypervisor_settings import attach_through_relay


@pytest.mark.parametrize("claims_again", [False, True])
def test_first_write_of_a_dead_client_after_a_claim(start_cluster, claims_again):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    with run_routed_group(cluster) as route_to:
        source_uri = attach_through_relay(cluster, "vm")
        source = Client(source_uri)
        source.write(0, b"before")
        route_to("gateway-1")
        destination = Client(cluster.attach("vm"))
        route_to("gateway-0")
        cluster.pause_nodes("gateway-1")
        cluster.run("volume", "limit", "vm", "--bandwidth", MIB)
        destination.begin_write(0, b"stale!")
        destination.handle.aio_disconnect()
        del destination
        time.sleep(3)
        source.write(0, b"source")
        Client(cluster.attach("vm")).read(0, 4 * MIB)  # Later requests wait for 3 s.
        cluster.resume_nodes("gateway-1")
        time.sleep(0.5)
        if claims_again:  # As after `guest resize`, or a restart of the guest or its relay.
            source = Client(source_uri)
        outcome = get_outcome(source, source.begin_write(MIB, b"later"), TIMEOUT_SECONDS)
        time.sleep(2)

        assert (source.read(0, 6), outcome) == (b"source", "ok")
