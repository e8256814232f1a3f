"""`volume unmap` of a revoked device, while only the gateway of its URI is down."""

import os

import pytest

from harness.cluster import MIB
from harness.device_host import create_device_host
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_mapped_devices import format_write

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and virtiofsd need root")

UNMAP_TIMEOUT_SECONDS = 10


def test_revoked_device_is_unmapped_without_the_gateway_of_its_uri(start_cluster,
                                                                   scratch_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    with create_device_host(scratch_directory, cluster) as host:
        host.start()
        host.run("caldera volume map vm --gateway gateway-0")
        host.run(format_write("first"))
        wait_until(lambda: len(host.run("cat /var/lib/caldera-relay/*.gateways").split()) == 2,
                   "the relay knows both gateways")
        cluster.kill_nodes("gateway-0")
        cluster.attach("vm", "--force", "--gateway", "gateway-1")

        output = host.run(f"caldera --timeout {UNMAP_TIMEOUT_SECONDS} volume unmap vm", None)

        cluster.start_nodes("gateway-0")
        if "Unmapped" not in output:
            host.run("caldera volume unmap vm")
    assert "Unmapped" in output, output
