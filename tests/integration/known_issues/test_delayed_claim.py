"""A relay's claim that arrives after its guest has exited."""

import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay_proxy import run_proxy
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS

ATTEMPT_COUNT = 10  # The gateway refuses the claim of an attempt that takes over 0.5 s.


@expect_failure("a claim whose write is at most 0.5 s old is always accepted")
@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_claim_of_an_exited_destination_does_not_overtake_the_source(start_cluster,
                                                                     sends_disconnect):
    """The relay drops the write unless it gets DISC, but the claim still displaces the source."""
    cluster = start_cluster(**SMALL_CLUSTER)
    for index in range(ATTEMPT_COUNT):
        source = Client(cluster.create_attached_volume(f"vm-{index}", MIB))
        with run_proxy(cluster) as proxy:
            destination = Client(proxy.add_relay(cluster.attach(f"vm-{index}")))
            source.write(0, b"before")
            proxy.forwards_claims.clear()
            destination.begin_write(0, b"stale!")
            assert proxy.has_received_claim.wait(TIMEOUT_SECONDS)
            if sends_disconnect:
                destination.handle.aio_disconnect()
            del destination
            source.write(0, b"source")
            proxy.forwards_claims.set()
            time.sleep(1)

            result = source.read(0, 6), try_write(source, TIMEOUT_SECONDS, BLOCK_SIZE)
            check_promise(result == (b"source", "ok"), f"attempt {index}: the source got {result}")
