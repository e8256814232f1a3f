"""A `cluster restart` that fails before `finalize-upgrade`, and is resumed after it."""

import signal

import pytest

from harness.cluster import Cluster
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release
from test_resumed_restart import CLUSTER_OPTIONS, RESTART
from test_rolling_restart import list_reserved_nodes


@pytest.mark.previous_release
@expect_failure("a permit without a holder cannot be marked as abandoned", is_strict=True)
def test_resumed_restart_ends_the_permit_from_before_the_finalization(scratch_directory):
    with run_release("0.4.0", scratch_directory, **CLUSTER_OPTIONS) as old:
        cluster = Cluster(old.directory)
        old.kill_nodes(*old.get_node_names(), signal_number=signal.SIGTERM)
        cluster.start_all()
        cluster.run(*RESTART, "--from", "rack-4", "--exec", "false", expected_status=1)
        assert list_reserved_nodes(cluster) == ["storage-4", "storage-9"]
        cluster.run("cluster", "finalize-upgrade", "--yes")

        cluster.run(*RESTART, "--from", "rack-4", "--exec", "true")

        check_promise(not list_reserved_nodes(cluster), "the failed run's permit remains")
