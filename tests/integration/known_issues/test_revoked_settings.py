"""Guests whose settings belong to an attachment that has ended."""

import pytest

from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.relay import get_relay, write_in_new_process
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from test_reused_addresses import move_gateway


@pytest.mark.previous_release
@expect_failure("a socket path of release 0.4.0 does not identify its cluster", is_strict=True)
def test_socket_path_of_release_0_4_0_reaches_no_later_cluster(start_cluster, scratch_directory):
    with run_release("0.4.0", scratch_directory, **SMALL_CLUSTER) as old_cluster:
        old_cluster.run("volume", "create", "vm", "--size", MIB)
        old_cluster.attach("vm", "--format=qemu")
        old_relay = get_relay(old_cluster)
        host = old_cluster.get_nodes()["gateway-0"]["host"]
        Cluster(old_cluster.directory).run("relay", "remove", old_relay["name"])
    cluster = start_cluster(**SMALL_CLUSTER)
    move_gateway(cluster, host)

    cluster.create_attached_volume("other", MIB)
    cluster.attach("other", "--format=qemu")

    output = write_in_new_process(f"nbd+unix:///1?socket={old_relay['socket']}", 1)
    check_promise("wrote" not in output, "the old settings have written the new volume")
