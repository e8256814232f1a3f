"""A guest whose volume has an owner that neither writes nor closes."""

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay import attach_for_qemu, kill_relay, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER, try_write

WRITE_TIMEOUT_SECONDS = 3


@expect_failure("a dead host and a post-copy source look like an idle owner", is_strict=True)
@pytest.mark.parametrize("is_host_dead", [True, False], ids=["dead_host", "post_copy"])
def test_successor_writes_without_a_handover(start_cluster, is_host_dead):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as owner:
        assert "wrote" in write_pattern(owner, 1)
        if is_host_dead:
            kill_relay(cluster, kills_store=True)
            owner.kill()

        outcome = try_write(Client(cluster.attach("vm")), WRITE_TIMEOUT_SECONDS)

        check_promise(outcome == "ok", f"the successor's write ends with {outcome}")
