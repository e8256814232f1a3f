"""A recovery that cannot know whether a node with another authority holds replicas."""

from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from test_recovery_beside_a_foreign_node import back_up_with_spare_node


@expect_failure("the node may have received replicas after the backup")
def test_foreign_node_does_not_block_a_forced_quorum_on_blank_disks(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    backup_path = cluster.directory / "metadata.backup"
    with back_up_with_spare_node(cluster, backup_path):
        cluster.create_attached_volume("vm", MIB)  # Advances the position past the backup's.
        cluster.kill_nodes("metadata-2")
        restart_on_blank_disks(cluster, "metadata-0", "metadata-1")

        result = cluster.run("metadata", "force-quorum", "--backup", backup_path, "--dry-run",
                             expected_status=None)

    check_promise("refuses this client" not in result.stderr, result.stderr)
    assert result.returncode == 0
