"""Guests whose settings belong to an attachment that has ended."""

import pytest

from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.relay import (attach_for_qemu, begin_write, get_relay, has_output, restart_relay,
                           run_guest, write_in_new_process, write_pattern)
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from test_reused_addresses import move_gateway


@expect_failure("the relay refuses each reconnection, and QEMU retries for its reconnect-delay")
def test_detached_guest_gets_errors_after_a_kill_of_both_relay_processes(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with run_guest(attach_for_qemu(cluster)) as guest:
        assert "wrote" in write_pattern(guest, 1)
        cluster.run("volume", "detach", "vm", "--force")
        restart_relay(cluster, kills_store=True)

        begin_write(guest, 2)

        check_promise(has_output(guest, 10), "the write has no reply")


@pytest.mark.previous_release
@expect_failure("a socket path of release 0.4.0 does not identify its cluster")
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
