"""The guard of `node remove` for the gateway of an attached snapshot."""

from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER


@expect_failure("check_no_volume_attached() lists no snapshots", is_strict=True)
def test_removal_of_the_gateway_of_a_snapshot_is_refused(start_cluster) -> None:
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@first")
    cluster.attach("vm@first", "--gateway", "gateway-1")
    cluster.kill_nodes("gateway-1")

    removal = cluster.run("node", "remove", "gateway-1", expected_status=None)

    check_promise(removal.returncode == 1, f"exit status {removal.returncode}: {removal.stdout}")
