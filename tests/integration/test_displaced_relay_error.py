"""The error that a displaced guest gets through its relay."""

import time

import pytest

from harness.client import Client
from harness.scenarios import SMALL_CLUSTER, try_write
from test_hypervisor_settings import attach_through_relay


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_displaced_guest_gets_eperm(start_cluster, restarts_gateway):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", "1M")
    guest = Client(attach_through_relay(cluster, "vm"))
    guest.write(0, b"first")
    Client(cluster.attach("vm")).write(0, b"second")
    if restarts_gateway:
        cluster.restart_gateways()
    time.sleep(3)

    assert try_write(guest, 60) == "EPERM"
