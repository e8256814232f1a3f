"""`metadata add-shards` while a removed metadata node counts as up."""

import signal

from harness.waiting import wait_until

REMOVED_NAME = "metadata-3"


def list_metadata_names(cluster):
    return [node["name"] for node in cluster.run_json("metadata", "list")]


def add_shard_and_check_nodes(cluster):
    result = cluster.run("metadata", "add-shards", "--total", 3, "--wait", "--timeout", 20,
                         expected_status=None)
    shard = cluster.run_json("metadata", "groups")[3]
    assert REMOVED_NAME not in shard["nodes"], (
        f"shard={shard} health={cluster.get_status()['health']}")
    assert result.returncode == 0, result.stderr


def test_new_shard_has_no_replica_on_a_removed_node(start_cluster):
    cluster = start_cluster(metadata_nodes=9)
    cluster.run("metadata", "replace", REMOVED_NAME, "metadata-7", "--wait")
    cluster.kill_nodes(REMOVED_NAME, signal_number=signal.SIGTERM)
    wait_until(lambda: REMOVED_NAME not in list_metadata_names(cluster),
               f"{REMOVED_NAME} has left the list")
    leader = cluster.run_json("metadata", "groups")[0]["leader"]
    cluster.run("metadata", "replace", leader, "metadata-8", "--wait")

    add_shard_and_check_nodes(cluster)


def test_new_shard_avoids_the_node_that_was_just_removed(start_cluster):
    cluster = start_cluster(metadata_nodes=8)
    cluster.run("metadata", "replace", REMOVED_NAME, "metadata-7", "--wait")
    cluster.kill_nodes(REMOVED_NAME, signal_number=signal.SIGTERM)

    add_shard_and_check_nodes(cluster)
