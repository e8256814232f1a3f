"""The ownership lock while the shard has format version 3, which cannot store it."""

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, try_write

WAIT_SECONDS = 5


@pytest.mark.previous_release
@expect_failure("the shard does not store whether the last writer has closed")
def test_owner_keeps_the_lock_across_a_gateway_restart(scratch_directory):
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        cluster = Cluster(old_cluster.directory)
        cluster.restart_gateways()
        owner = Client(cluster.create_attached_volume("vm", MIB))
        owner.write(0, b"owner")
        duplicate_uri = cluster.attach("vm")
        cluster.restart_gateways()

        outcome = try_write(Client(duplicate_uri), WAIT_SECONDS)
        check_promise(outcome == "timeout", f"the duplicate's write got {outcome}")
