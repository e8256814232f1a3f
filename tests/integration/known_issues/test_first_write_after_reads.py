"""A relayed guest whose first write follows both its reads and another client's last write."""

import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay_proxy import run_proxy
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize("read_count", [15, pytest.param(16, marks=expect_failure(
    "a relay cannot know for how long QEMU has queued a write behind 16 requests"))])
def test_first_write_succeeds_after_pending_reads(start_cluster, read_count):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"old")
    with run_proxy(cluster) as proxy:
        guest = Client(proxy.add_relay(cluster.attach("vm")))
        proxy.forwards_replies.clear()
        reads = [guest.begin_read(BLOCK_SIZE, BLOCK_SIZE) for _ in range(read_count)]
        time.sleep(1)
        source.write(0, b"src")
        time.sleep(2)
        cookie = guest.begin_write(0, b"new")
        proxy.forwards_replies.set()
        for read_cookie, _data in reads:
            guest.wait_for_reply(read_cookie)

        outcome = get_outcome(guest, cookie, TIMEOUT_SECONDS)
        assert (outcome, source.read(0, 3)) in [("ok", b"new"), ("EPERM", b"src")]
        check_promise(outcome == "ok", "a write that followed the source's last one got EPERM")
