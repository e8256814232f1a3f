"""Four storage disks are rolled back to copies from before a destage."""

from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_interim_disks import destage_after_copying_disks, read_on_original_disks


@expect_failure("a node that continues on its disk file cannot know that a copy exists")
def test_destaged_blocks_survive_a_rollback_to_complete_copies(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = destage_after_copying_disks(cluster, runs_on_copies=False)

    outcome = read_on_original_disks(cluster, uri)
    check_promise(outcome == "ok", f"the read ended with {outcome}")
