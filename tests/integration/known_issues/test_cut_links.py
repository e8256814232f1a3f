"""Commands on a host that reaches every metadata node except a leader."""

import pytest

from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("the queries of the status are not forwarded")
def test_node_wait_succeeds_with_one_cut_link(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.wait_until_healthy()
    leader = cluster.get_nodes()[cluster.run_json("metadata", "groups")[0]["nodes"][0]]

    with drop_matching_packets(f"ip saddr 127.0.0.1 ip daddr {leader['host']}"):
        result = cluster.run("node", "wait", "storage-0", "--timeout", 25, expected_status=None)

    check_promise(result.returncode == 0, result.stderr)
