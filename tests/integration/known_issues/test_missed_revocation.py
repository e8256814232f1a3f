"""A node that was down during a revocation, and restarts without the cluster group."""

from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_credentials import list_accepting_nodes


@expect_failure("only the cluster group sends revocations to a storage node")
def test_restarted_storage_node_refuses_a_credential_revoked_meanwhile(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    directory = cluster.directory / "credentials"
    cluster.run("credentials", "create", "leaked", "--role=admin", "--dir", directory)
    cluster.kill_nodes("storage-0")
    cluster.run("credentials", "revoke", directory / "leaked.pem", "--force", "--yes")
    cluster.kill_nodes(*cluster.get_node_names("metadata"))
    cluster.start_nodes("storage-0")

    names = list_accepting_nodes(cluster, directory / "leaked.pem")
    cluster.start_all()

    assert set(names) <= {"storage-0"}
    check_promise(not names, "storage-0 accepts the revoked credential")
