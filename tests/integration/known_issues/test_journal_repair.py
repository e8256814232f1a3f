"""The repair of journal segments while fewer than 11 storage hosts are up."""

import time

import pytest

from harness.client import BLOCK_SIZE, Client, generate_data
from harness.cluster import MIB
from harness.known_issue import check_promise_within, expect_failure
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize("down_count", [0, pytest.param(1, marks=expect_failure(
    "only a destage repairs a segment, and it needs 11 hosts"))])
def test_journal_fragments_of_a_replaced_disk_are_rebuilt(start_cluster, down_count):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, generate_data(BLOCK_SIZE, 1))
    if down_count:
        cluster.kill_nodes("storage-0")
    restart_on_blank_disks(cluster, "storage-1")
    time.sleep(10)  # The health lags by up to 9 s.

    check_promise_within(
        30 if down_count else TIMEOUT_SECONDS,
        lambda: cluster.get_status()["tolerated_data_failure_count"] == 3 - down_count,
        "the fragment of storage-1 is not rebuilt")
