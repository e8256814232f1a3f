"""A direct owner that reconnects only after the finalization, and sends no write."""

import pytest

from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, try_write
from test_hosts_with_one_uri import DELIVERY_SECONDS, OTHER_HOST, OWNER_HOST, HostClient
from test_relay_upgrade import upgrade_cluster


@pytest.mark.previous_release
@expect_failure("release 0.4.0 has not stored the owner's address", is_strict=True)
def test_other_host_waits_for_an_idle_owner(scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        uri = old_cluster.create_attached_volume("vm", MIB)
        cluster = Cluster(old_cluster.directory)
        HostClient(uri, OWNER_HOST).write(0, b"owner")
        upgrade_cluster(cluster, ["metadata", "storage", "worker", "gateway", "finalize"])
        owner = HostClient(uri, OWNER_HOST)
        assert owner.read(0, 5) == b"owner"

        outcome = try_write(HostClient(uri, OTHER_HOST), DELIVERY_SECONDS)

        check_promise(outcome == "timeout", f"the other host's write ends with {outcome}")


@pytest.mark.previous_release
@expect_failure("the gateway stores the address of the only connection", is_strict=True)
def test_idle_owner_writes_beside_a_reader_with_its_uri(scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        uri = old_cluster.create_attached_volume("vm", MIB)
        cluster = Cluster(old_cluster.directory)
        owner = HostClient(uri, OWNER_HOST)
        owner.write(0, b"owner")
        upgrade_cluster(cluster, ["metadata", "storage", "worker", "gateway"])
        reader = HostClient(uri, OTHER_HOST)
        upgrade_cluster(cluster, ["finalize"])
        assert reader.read(0, 5) == b"owner"
        owner = HostClient(uri, OWNER_HOST)

        outcome = try_write(owner, DELIVERY_SECONDS)

        check_promise(outcome == "ok", f"the owner's write ends with {outcome}")
