"""The removal of several metadata nodes, one after another."""

import signal

NAMES = ["metadata-3", "metadata-4", "metadata-5"]


def get_replica_counts(cluster, names):
    return {node["name"]: node["replica_count"] for node in cluster.run_json("metadata", "list")
            if node["name"] in names and node["replica_count"]}


def test_drain_avoids_the_node_that_was_just_removed(start_cluster):
    cluster = start_cluster(metadata_nodes=9)
    cluster.run("metadata", "drain", NAMES[0], "--wait")
    cluster.kill_nodes(NAMES[0], signal_number=signal.SIGTERM)

    result = cluster.run("metadata", "drain", NAMES[1], "--wait", "--timeout", 20,
                         expected_status=None)

    counts = get_replica_counts(cluster, NAMES[:1])
    assert not counts, f"replica_counts={counts} stderr={result.stderr!r}"
    assert result.returncode == 0, result.stderr


def test_drained_nodes_stay_empty(start_cluster):
    cluster = start_cluster(metadata_nodes=10)

    for name in NAMES:
        cluster.run("metadata", "drain", name, "--wait")

    counts = get_replica_counts(cluster, NAMES)
    assert not counts, f"replica_counts={counts}"
