"""An upgrade from release 0.1.0 that meets a fault."""

from harness.cluster import Cluster
from harness.known_issue import check_promise_within, expect_failure
from harness.scenarios import can_read
from harness.stored_state import extract_fixture
from test_stored_state import lock_addresses


@expect_failure("release 0.1.0 records no vacancy, so the groups wait for the dead node",
                is_strict=True)
def test_upgrade_tolerates_a_dead_metadata_node(scratch_directory):
    uri = extract_fixture("0.1.0", scratch_directory)["uris"]["old-clone"]
    cluster = Cluster(scratch_directory)
    with lock_addresses(cluster):
        try:
            cluster.start_nodes(*cluster.get_node_names())  # All but REPLACEMENT_NODE.

            check_promise_within(20, lambda: can_read(uri, 5), "reads stall")
        finally:
            cluster.stop_all()
