"""`cluster finalize-upgrade` on the stored states, in which metadata-0 has been replaced."""

import pytest

from harness.cluster import Cluster
from harness.stored_state import extract_fixture
from harness.waiting import wait_until
from test_stored_state import NEWEST_FORMAT_VERSION, run_until_power_loss


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_only_metadata_nodes_with_replicas_must_be_up(scratch_directory, release):
    extract_fixture(release, scratch_directory)
    cluster = Cluster(scratch_directory)
    with run_until_power_loss(cluster):
        cluster.wait_until_healthy()
        cluster.kill_nodes("metadata-0", "metadata-1")
        wait_until(lambda: "metadata-0" not in cluster.run("node", "list").stdout,
                   "metadata-0 counts as down")
        refusal = cluster.run("cluster", "finalize-upgrade", "--yes", expected_status=1)
        assert "'metadata-1' is down" in refusal.stderr
        cluster.start_nodes("metadata-1")
        cluster.run("node", "wait", "metadata-1")

        cluster.run("cluster", "finalize-upgrade", "--yes")

        assert cluster.get_status()["format_version"] == NEWEST_FORMAT_VERSION
        cluster.start_nodes("metadata-0")
