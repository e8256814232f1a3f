"""Metadata nodes that forget what the cluster group has decided."""

import pytest

from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_credentials import list_accepting_nodes


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("only the replicas of the cluster group store revocations")
def test_restarted_metadata_node_refuses_a_revoked_credential(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 8})
    directory = cluster.directory / "credentials"
    cluster.run("credentials", "create", "leaked", "--role=admin", "--dir", directory)
    cluster.run("credentials", "revoke", directory / "leaked.pem", "--force", "--yes")
    with drop_packets(cluster, ["metadata-7"], cluster.get_node_names("metadata")[:7]):
        cluster.kill_nodes("metadata-7")
        cluster.start_nodes("metadata-7")

        check_promise(not list_accepting_nodes(cluster, directory / "leaked.pem"),
                      "metadata-7 accepts the credential")
