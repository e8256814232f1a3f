"""The age of a trash entry while all metadata nodes are paused."""

import time

import pytest

from harness.scenarios import SMALL_CLUSTER

KEEP_SECONDS = 30


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_metadata_outage_delays_the_expiry(start_cluster, fault):
    cluster = start_cluster(**SMALL_CLUSTER)
    names = cluster.get_node_names("metadata")
    begin_outage, end_outage = {"kill": (cluster.kill_nodes, cluster.start_nodes),
                                "pause": (cluster.pause_nodes, cluster.resume_nodes)}[fault]
    cluster.run("volume", "create", "vm", "--size", "1M")
    start_time = time.monotonic()
    cluster.run("trash", "move", "vm", "--keep", f"{KEEP_SECONDS}s")
    time.sleep(3)  # The leader finds a new entry within 2 s.

    begin_outage(*names)
    time.sleep(KEEP_SECONDS)
    end_outage(*names)

    time.sleep(3)
    result = cluster.run("trash", "restore", "vm", expected_status=None)
    service_seconds = time.monotonic() - start_time - KEEP_SECONDS
    if service_seconds >= KEEP_SECONDS:
        pytest.skip("the steps outside the outage took the entry's whole period")
    assert result.returncode == 0, (
        f"the restore fails after {service_seconds:.0f} s of service: {result.stderr}")
