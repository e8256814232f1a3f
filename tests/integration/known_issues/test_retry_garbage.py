"""Overwrites in a small cluster that is nearly full."""

from harness.client import Client
from harness.cluster import MIB, run_caldera
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER

VOLUME_SIZE = 24 * MIB


@expect_failure("rejected attempts leave fragments that fill the other disks")
def test_concurrent_overwrites_succeed_in_a_cluster_that_is_88_percent_full(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"write_buffer": "256M"})
    cluster.wait_until_healthy()
    size = cluster.get_status()["writable_bytes"] * 88 // 100 // MIB * MIB - VOLUME_SIZE
    Client(cluster.create_attached_volume("static", size)).write(0, b"s" * size)
    uri = cluster.create_attached_volume("vm", VOLUME_SIZE)

    result = run_caldera("bench", uri, "--yes", "--writes", 1, "--threads", 1, "--queue-depth", 32,
                         "--sizes", "4K:50,248K:35,1M:15", "--duration", 45, expected_status=None)

    check_promise(result.returncode == 0, result.stderr)
