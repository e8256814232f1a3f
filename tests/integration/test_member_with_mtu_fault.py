"""A member whose own interface drops large packets must not replace a healthy holder."""

import subprocess
import time

import pytest

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import MIB
from harness.firewall import drop_matching_packets
from harness.scenarios import SMALL_CLUSTER, get_outcome
from known_issues.test_guest_failover import needs_root, run_routed_group
from test_hypervisor_settings import attach_through_relay


@needs_root
@pytest.mark.parametrize("direction", ["saddr", "daddr"])
def test_guest_of_a_healthy_holder_keeps_reading(start_cluster, direction):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    host = cluster.get_nodes()["gateway-1"]["host"]
    with run_routed_group(cluster) as route_to:
        uri = attach_through_relay(cluster, "vm")
        guest = Client(uri)
        guest.write(0, generate_data(MIB, 1))
        with drop_matching_packets(f"ip {direction} {host} meta length > 1500"):
            route_to("gateway-1")  # Only for the connection of nbdinfo.
            with subprocess.Popen(["timeout", "15", "nbdinfo", "--size", uri]):
                time.sleep(1)
                route_to("gateway-0")
                deadline = time.monotonic() + 20
                while time.monotonic() < deadline:
                    cookie, _data = guest.begin_read(0, BLOCK_SIZE)
                    assert get_outcome(guest, cookie, 60) == "ok"
                    time.sleep(0.1)

        assert "holder replaced" not in cluster.read_logs()["gateway-1"]
