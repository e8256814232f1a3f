"""A second `maintenance start` for a node that is in maintenance."""

from harness.scenarios import SMALL_CLUSTER

NAME = "storage-0"


def get_maintenance_end(cluster):
    return next(node["maintenance_until"] for node in cluster.run_json("node", "list")
                if node["name"] == NAME)


def test_second_start_does_not_shorten_maintenance(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    cluster.run("maintenance", "start", NAME, "--duration", "8h")
    first_end = get_maintenance_end(cluster)

    cluster.run("maintenance", "start", NAME)

    second_end = get_maintenance_end(cluster)
    assert second_end >= first_end, f"first_end={first_end} second_end={second_end}"
