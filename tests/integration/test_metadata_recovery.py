"""A metadata group waits for the replicas that may hold its newest entries, and only for those."""

import re
import shutil
import subprocess
import time

import pytest

from harness.firewall import CAN_PARTITION, drop_packets
from harness.load import create_populated_volume
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until

NAMES = [f"metadata-{index}" for index in range(7)]


@pytest.mark.skipif(not CAN_PARTITION, reason="nft needs root")
def test_old_disk_and_stale_replicas_wait_for_paused_replicas(cluster, scratch_directory):
    stale_names, old_name, paused_names = NAMES[:3], NAMES[3], NAMES[4:]
    volume = create_populated_volume(cluster, size="4M")
    cluster.pause_nodes(old_name)
    shutil.copytree(cluster.directory / old_name, scratch_directory / old_name)
    cluster.resume_nodes(old_name)
    cluster.wait_until_healthy()

    def is_diagnosed():
        """The diagnosis also counts a running replica that answers late."""
        status = cluster.get_status()
        assert status["health"] == "unavailable"
        return any("3 of 7 replicas do not answer" in problem and "have seen a change" in problem
                   for problem in status["problems"])

    # The outer rule keeps the kernel from delivering what the paused nodes have already sent.
    with drop_packets(cluster, paused_names, stale_names):
        with (drop_packets(cluster, stale_names, NAMES[3:]),
              drop_packets(cluster, [old_name], stale_names)):
            volume.modify(200)
            cluster.kill_nodes(old_name, "gateway-0")
            cluster.pause_nodes(*paused_names)
            shutil.rmtree(cluster.directory / old_name)
            (scratch_directory / old_name).rename(cluster.directory / old_name)
            cluster.start_nodes(old_name, "gateway-0")
        wait_until(is_diagnosed, "status names the paused replicas")
    cluster.resume_nodes(*paused_names)

    volume.verify()
    cluster.wait_until_healthy()


def test_cluster_restarts_without_three_metadata_nodes(cluster, record_property):
    volume = create_populated_volume(cluster, size="4M")
    names = cluster.get_node_names()
    leader_names = [group["leader"] for group in cluster.run_json("metadata", "groups")]
    dead_names = list(dict.fromkeys(leader_names + NAMES))[:3]
    volume.modify(50)
    cluster.kill_nodes(*names)
    cluster.start_nodes(*(name for name in names if name not in dead_names))
    start_time = time.monotonic()

    volume.verify()
    record_property("restart_seconds", time.monotonic() - start_time)
    new_volume = create_populated_volume(cluster, "new", size="4M")
    cluster.start_nodes(*dead_names)
    cluster.wait_until_healthy()
    volume.verify()
    new_volume.verify()
    assert "restarting without absent replicas" in "".join(cluster.read_logs().values())


def test_printed_command_recovers_from_a_power_loss_that_destroyed_two_nodes(start_cluster):
    cluster = start_cluster(storage_nodes=15)
    volume = create_populated_volume(cluster, size="4M")
    storage_names = cluster.get_node_names("storage")[:4]
    cluster.kill_nodes(*NAMES, *storage_names)
    shutil.rmtree(cluster.directory / NAMES[1])
    cluster.start_nodes(*NAMES[1:])

    def find_command():
        problems = " ".join(cluster.get_status()["problems"])
        return re.search(r"1 of 7 replicas have a blank.*4 storage hosts do not answer"
                         r".*'caldera (\S+ \S+ \S+ \S+) --yes'", problems)

    arguments = wait_until(find_command, "status prints the command")[1].split()
    wait_until(lambda: "declare-lost" in cluster.run("volume", "list", "--timeout", 1,
                                                     expected_status=1).stderr,
               "another command prints it too")
    assert "--yes" in cluster.run(*arguments, expected_status=2).stderr
    cluster.run(*arguments, "--yes")
    cluster.start_nodes(*storage_names)

    volume.verify()
    cluster.start_nodes(NAMES[0])
    cluster.wait_until_healthy()


def test_old_disk_from_before_a_new_shard_is_tolerated(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 7})
    names = cluster.get_node_names("metadata")
    disk_path, copy_path = cluster.directory / "metadata-6/disk", cluster.directory / "copy"
    cluster.wait_until_healthy()
    cluster.pause_nodes("metadata-6")
    subprocess.run(["cp", "--sparse=always", disk_path, copy_path], check=True)
    cluster.resume_nodes("metadata-6")
    cluster.wait_until_healthy()
    cluster.run("metadata", "add-shards", "--total", 2, "--wait")
    cluster.wait_until_healthy()
    cluster.kill_nodes(*names)
    copy_path.rename(disk_path)
    cluster.start_nodes(*names)

    cluster.wait_until_healthy()
