"""The last plaintext gateway restarts after a guest has migrated during the change to TLS."""

import time

from harness.client import Client
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, try_write
from test_default_failover import check_guest_is_served_by, start_guest
from test_hypervisor_settings import attach_through_relay
from test_uri_gateway import enable_tls

OUTAGE_SECONDS = 9  # A relay without a guest sends its first revocation query after 5 s.
WRITE_TIMEOUT_SECONDS = 15


@expect_failure("the revocation query of the source's relay opens the volume with TLS")
def test_migrated_guest_continues_after_a_restart_of_its_gateway(start_cluster, relay_directory):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    source = start_guest(cluster, relay_directory)
    enable_tls(cluster, "gateway-0")
    check_guest_is_served_by(cluster, source, "gateway-1")
    destination = Client(attach_through_relay(cluster, "vm"))
    source.disconnect()
    check_guest_is_served_by(cluster, destination, "gateway-1")

    cluster.kill_nodes("gateway-1")
    time.sleep(OUTAGE_SECONDS)
    cluster.start_nodes("gateway-1")

    outcome = try_write(destination, WRITE_TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the destination's write ends with {outcome}")
