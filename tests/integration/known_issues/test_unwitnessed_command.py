"""A management command while fewer than 4 storage hosts are up."""

from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER


@expect_failure("the change is committed before the wait for its witnesses")
def test_snapshot_command_that_fails_creates_no_snapshot(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    names = cluster.get_node_names("storage")[3:]
    cluster.kill_nodes(*names)

    result = cluster.run("--timeout", 10, "snapshot", "create", "vm@first", expected_status=None)

    cluster.start_nodes(*names)
    check_promise(result.returncode == 0 or not cluster.run_json("snapshot", "list", "vm"),
                  f"the snapshot exists, although its command failed: {result.stderr}")
