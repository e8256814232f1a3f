"""The removal of a stopped gateway at which a volume without an open connection is attached."""

from harness.cluster import MIB
from harness.known_issue import check_command, expect_failure
from harness.scenarios import SMALL_CLUSTER
from known_issues.test_gateway_of_uri import wait_until_down
from test_hypervisor_settings import attach_through_relay


@expect_failure("the cluster does not know that the client has a relay", is_strict=True)
def test_idle_volume_with_a_relay_does_not_block_the_removal(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"gateways": 2})
    cluster.run("volume", "create", "vm", "--size", MIB)
    attach_through_relay(cluster, "vm", "--gateway", "gateway-0")
    cluster.kill_nodes("gateway-0")
    wait_until_down(cluster, "gateway-0")

    check_command(cluster.run("node", "remove", "gateway-0", expected_status=None))
