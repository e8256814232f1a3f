"""Nodes on blank disks serve as a new cluster only on request."""

from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER, restart_on_blank_disks
from harness.waiting import wait_until


def test_cluster_without_its_disks_denies_no_volume(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("cluster", "form")
    cluster.run("volume", "info", "vm")
    names = cluster.get_node_names("metadata") + cluster.get_node_names("storage")
    restart_on_blank_disks(cluster, *names)
    cluster.start_all()

    result = cluster.run("volume", "info", "vm", "--timeout", 20, expected_status=1)
    assert "does not exist" not in result.stderr
    wait_until(lambda: "caldera cluster form" in str(cluster.get_status()["problems"]),
               "status reports the blank disks")

    cluster.run("cluster", "form")
    assert cluster.run_json("volume", "list") == []
