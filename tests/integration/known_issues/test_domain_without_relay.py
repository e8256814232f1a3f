"""A libvirt domain that starts while its relay restarts."""

import threading

from harness.known_issue import check_command, expect_failure
from harness.relay import kill_relay
from known_issues.test_gateway_of_uri import attach_for_libvirt, cluster, start_domain
from known_issues.test_guest_failover import needs_root

__all__ = ["cluster", "start_domain"]  # Fixtures.


@needs_root
@expect_failure("libvirt's disk element has no open timeout")
def test_domain_waits_for_its_relay(cluster, start_domain):
    element = attach_for_libvirt(cluster)
    start_domain(element).check_returncode()
    kill_relay(cluster, kills_store=True)
    timer = threading.Timer(10, cluster.run, ["relay", "start"])
    timer.start()

    result = start_domain(element)

    timer.join()
    check_command(result)
