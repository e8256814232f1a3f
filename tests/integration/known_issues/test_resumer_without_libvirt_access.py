"""A restarted relay whose virsh cannot see the domain."""

import time

from harness.known_issue import check_promise, expect_failure
from test_domain_resumer import domain  # noqa: F401


@expect_failure("only successful polls are counted")
def test_polls_end_after_the_domain_has_reconnected(domain):  # noqa: F811
    domain.kill_relay(0)
    session_uri, domain.uri = domain.uri, "test:///default"
    domain.start_relays()
    domain.uri = session_uri
    domain.run_virsh("suspend", "guest")  # Its flush makes QEMU reconnect.
    domain.run_virsh("resume", "guest")
    time.sleep(15)
    poll_count = domain.count_virsh_calls("domstate")
    time.sleep(5)

    check_promise(domain.count_virsh_calls("domstate") == poll_count, "the polls continue")
