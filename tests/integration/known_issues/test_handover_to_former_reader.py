"""A handover within one client, to a process that has closed without DISC and reopened."""

import time

from harness.client import Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.relay import attach_for_qemu, run_guest, write_pattern
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import TIMEOUT_SECONDS
from test_guest_ownership import DELIVERY_SECONDS


@expect_failure("the process gets its next identifier at the close, before the owner's")
def test_handover_selects_a_process_that_has_reopened_the_volume(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    options = attach_for_qemu(cluster)
    node = dict(option.split("=") for option in options.split(","))
    uri = f"nbd+unix:///{node['export']}?socket={node['server.path']}"
    reader = Client(uri)
    del reader
    time.sleep(DELIVERY_SECONDS)
    with run_guest(options) as owner:
        assert "wrote" in write_pattern(owner, 1)
        successor = Client(uri)

        cluster.run("volume", "handover", "vm", "--client", 0)

        outcome = try_write(successor, TIMEOUT_SECONDS)
        check_promise(outcome == "ok", f"the successor's write ends with {outcome}")
