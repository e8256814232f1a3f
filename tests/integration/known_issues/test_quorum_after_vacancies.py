"""Five of seven metadata nodes that run on intact disks have a quorum."""

import time

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read
from known_issues.test_guest_failover import needs_root


@needs_root
@expect_failure("vacated members do not vote, and only a quorum can readmit them")
def test_five_of_seven_nodes_serve_after_a_partition(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 7})
    uri = cluster.create_attached_volume("vm", MIB)
    Client(uri).write(0, b"data")
    cut_names = cluster.get_node_names("metadata")[4:]
    others = set(cluster.get_node_names()) - set(cut_names)

    with drop_packets(cluster, cut_names, others), drop_packets(cluster, others, cut_names):
        time.sleep(25)  # A member is vacated after 20 s.
        cluster.kill_nodes("metadata-1", "metadata-2")

    check_promise(can_read(uri, 30), "no read in 30 s")
