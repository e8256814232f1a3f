"""A guest with a plaintext URI, while the gateways get `nbd_tls = "required"` one at a time."""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, try_write
from harness.waiting import wait_until
from test_default_failover import check_guest_is_served_by, start_guest
from test_hypervisor_settings import attach_through_relay

WRITE_TIMEOUT_SECONDS = 15


@pytest.mark.parametrize("nbd_tls", [
    "off",
    pytest.param("required", marks=expect_failure("the relay cannot release the lock in plaintext",
                                                  is_strict=True))])
def test_restarted_guest_writes_after_the_change(start_cluster, relay_directory, nbd_tls):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    guest = start_guest(cluster, relay_directory)
    reconfigure_nodes(cluster, "gateway-0", nbd_tls="required")
    check_guest_is_served_by(cluster, guest, "gateway-1")
    cluster.run("volume", "create", "probe", "--size", MIB)
    wait_until(lambda: cluster.attach("probe", "--force", "--gateway", "gateway-0")
               .startswith("nbds:"), "gateway-0 requires TLS")
    reconfigure_nodes(cluster, "gateway-1", nbd_tls=nbd_tls)
    if nbd_tls == "off":
        check_guest_is_served_by(cluster, guest, "gateway-1")
    else:
        wait_until(lambda: cluster.attach("vm", "--read-only").startswith("nbds:"),
                   "new URIs use TLS")

    guest.disconnect()
    outcome = try_write(Client(attach_through_relay(cluster, "vm")), WRITE_TIMEOUT_SECONDS)

    check_promise(outcome == "ok", f"the next guest's write ends with {outcome}")
