"""A first write that no gateway receives before the owner has written again and closed."""

import contextlib

from harness.client import Client
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_domain_resumer import TwoDiskDomain


@expect_failure("the gateway cannot distinguish the resent write from a new one", is_strict=True)
def test_resumed_domain_does_not_replace_a_write_of_a_closed_owner(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with contextlib.ExitStack() as stack:
        domain = TwoDiskDomain(stack, cluster, has_written=False)
        domain.kill_relay(0)
        domain.begin_write(0)
        wait_until(lambda: "I/O error" in domain.get_state(), "the write fails")
        source = Client(cluster.attach("system"))
        source.write(4096, b"source")
        source.handle.shutdown()
        domain.start_relays()
        wait_until(domain.count_writes, "the resumed domain completes its write")

        data = Client(cluster.attach("system")).read(4096, 6)
        check_promise(data == b"source", f"the block starts with {data}")
