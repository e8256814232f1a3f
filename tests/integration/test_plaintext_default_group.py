"""A volume whose owner uses TLS, and whose attachment began in the plaintext default group."""

import json

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes
from harness.waiting import wait_until
from test_hypervisor_settings import attach_through_relay


@pytest.mark.parametrize("has_owner", [False, True])
def test_no_plaintext_uri_after_the_removal_of_the_tls_gateway(start_cluster, relay_directory,
                                                               has_owner):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "probe", "--size", MIB)
    first_guest = Client(attach_through_relay(cluster, "vm", "--gateway", "gateway-0"))
    if has_owner:
        first_guest.write(0, b"plaintext")
    cluster.kill_nodes("gateway-1")
    reconfigure_nodes(cluster, "gateway-0", nbd_tls="required")
    wait_until(lambda: cluster.attach("probe", "--force", "--gateway", "gateway-0")
               .startswith("nbds:"), "gateway-0 requires TLS")
    tls_guest = Client(attach_through_relay(cluster, "vm"))
    cluster.run("volume", "handover", "vm", "--client", 1)
    cluster.run("volume", "detach", "vm", "--client", 0)
    tls_guest.write(0, b"encrypted")
    cluster.start_nodes("gateway-1")
    cluster.run("node", "wait", "gateway-1")

    cluster.kill_nodes("gateway-0")
    wait_until(lambda: cluster.run("node", "remove", "gateway-0", "--force",
                                   expected_status=None).returncode == 0, "gateway-0 is removed")
    result = cluster.run("volume", "attach", "vm", "--json", expected_status=None)

    if result.returncode != 0:
        assert "needs a running gateway" in result.stderr
    else:
        uri = json.loads(result.stdout)[0]["uri"]
        assert uri.startswith("nbds:")
