"""A retry that names no ID, and whose first request left no record."""

import time

from harness.api import ApiClient
from harness.cluster import MIB
from harness.firewall import drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_object_ids import send_change
from test_unix_sockets import needs_root


@needs_root
@expect_failure("a request that reaches no quorum leaves no record of what its name meant")
def test_retried_deletion_without_an_id_keeps_a_later_volume(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    api = ApiClient(cluster)
    with drop_packets(cluster, ["metadata-0"], ["metadata-1", "metadata-2"]):
        time.sleep(3)
        assert send_change(api, "DELETE", "/v1/volumes/vm", "key") == 503
    cluster.run("volume", "delete", "vm", "--yes")
    cluster.run("volume", "create", "vm", "--size", MIB)

    send_change(api, "DELETE", "/v1/volumes/vm", "key")

    check_promise(cluster.run_json("volume", "list"), "the retry has deleted the later volume")
