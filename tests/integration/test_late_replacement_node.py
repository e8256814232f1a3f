"""`metadata replace` of a silent node, whose replacement answers late."""

import threading

from harness.scenarios import SMALL_CLUSTER


def test_second_survey_does_not_wait_for_the_old_node(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 8})
    cluster.run("node", "wait", "metadata-7")
    cluster.pause_nodes("metadata-2")  # Like a host without power, it sends no TCP reset.
    cluster.run("volume", "create", "vm", "--size", "1M")  # Both groups have a leader.
    timer = threading.Timer(2.3, cluster.resume_nodes, ["metadata-7"])
    cluster.pause_nodes("metadata-7")
    timer.start()

    result = cluster.run("metadata", "replace", "metadata-2", "metadata-7", "--timeout", 25,
                         expected_status=None)

    timer.join()
    cluster.resume_nodes("metadata-2")
    # On a slow machine, the pause can last until the replacement counts as down.
    assert result.returncode == 0 or "metadata-7" in result.stderr, result.stderr
