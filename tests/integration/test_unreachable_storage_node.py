"""A storage node whose heartbeats arrive, but which its peers cannot use."""

import time

import pytest

from harness.cluster import Cluster
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_listeners import RPC_PORT


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@pytest.mark.parametrize("condition", [f"ip daddr {{}} tcp dport {RPC_PORT}",
                                       "ip daddr {} meta length > 4000",
                                       "ip saddr {} meta length > 4000"])
def test_node_counts_as_down_while_packets_are_dropped(start_cluster, condition):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    cluster.wait_until_healthy()

    with drop_matching_packets(condition.format(cluster.get_nodes()["storage-0"]["host"])):
        wait_until(lambda: "self-test failed" in cluster.read_logs()["storage-0"], "it is detected")
        wait_until(lambda: "storage-0" in str(cluster.get_status()["problems"]), "status names it")
        cluster.run("node", "safe-to-stop", "storage-1", expected_status=1)

    cluster.wait_until_healthy()


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_node_that_restarts_behind_a_firewall_is_never_up(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    host = cluster.get_nodes()["storage-0"]["host"]
    cluster.kill_nodes("storage-0")

    # The commands connect from 127.0.0.1.
    with drop_matching_packets(f"ip saddr != 127.0.0.1 ip daddr {host} tcp dport {RPC_PORT}"):
        cluster.start_nodes("storage-0")
        cluster.run("node", "wait", "storage-0", "--timeout", 5, expected_status=1)
        cluster.run("node", "safe-to-stop", "storage-1", expected_status=1)

    cluster.run("node", "wait", "storage-0")


@pytest.mark.previous_release
@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_mtu_mismatch_of_an_old_metadata_node_fails_no_storage_node(scratch_directory):
    with run_release("0.3.0", scratch_directory) as old:
        new = Cluster(old.directory)
        new.kill_nodes(*old.get_node_names("storage"))
        host = new.get_nodes()["metadata-6"]["host"]

        with drop_matching_packets(f"ip daddr {host} meta length > 4000"):
            new.start_all()
            time.sleep(35)  # Two tests have then failed.

            assert not any("self-test failed" in log for log in new.read_logs().values())
