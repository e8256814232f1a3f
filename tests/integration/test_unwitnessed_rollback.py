"""A rollback of all metadata disks of which no running process knows."""

import subprocess
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.disk_copies import copy_disks, restore_disks
from harness.firewall import CAN_PARTITION, drop_packets
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_rollback_of_the_last_write_is_detected_without_its_gateway(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    names = cluster.get_node_names("metadata")
    disk_paths = [cluster.directory / name / "disk" for name in names]
    cluster.run("volume", "create", "vm", "--size", MIB)
    uri = cluster.attach("vm")
    client = Client(uri)
    client.write(0, b"a" * BLOCK_SIZE)
    time.sleep(2)
    # The partition stands for a power loss within milliseconds of the commit.
    with drop_packets(cluster, names, cluster.get_node_names("storage")):
        for path in disk_paths:
            subprocess.run(["cp", "--sparse=always", path, path.with_suffix(".old")], check=True)
        cookie = client.handle.aio_zero(BLOCK_SIZE, 0)
        assert not client.poll_reply(cookie, 1), "the write was acknowledged without a witness"
    client.wait_for_reply(cookie)
    cluster.kill_nodes(*cluster.get_nodes())
    for path in disk_paths:
        path.with_suffix(".old").rename(path)
    cluster.start_nodes(*cluster.get_nodes())

    assert not can_read(uri, 20), "metadata without an acknowledged write serves the volume"


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
def test_snapshot_waits_for_witnesses_that_count_as_down(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    with drop_packets(cluster, cluster.get_node_names("metadata"),
                      cluster.get_node_names("storage")):
        cluster.run("snapshot", "create", "vm@first", "--timeout", 10, expected_status=1)
    cluster.run("snapshot", "create", "vm@second")


def test_rollback_is_reported_once_its_witnesses_start(start_cluster):
    """Until then it is undetectable: see journal/bugs/uninformed-witnesses.md."""
    cluster = start_cluster(**SMALL_CLUSTER | {"storage_nodes": 12})
    metadata_names = cluster.get_node_names("metadata")
    storage_names = cluster.get_node_names("storage")
    uninformed_names, informed_names = storage_names[:8], storage_names[8:]
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    cluster.kill_nodes(informed_names[-1])  # Each uninformed node then stores a fragment.
    client.write(0, b"a" * BLOCK_SIZE)
    cluster.start_nodes(informed_names[-1])
    cluster.kill_nodes(*uninformed_names)
    copy_disks(cluster, metadata_names)
    client.discard(0, BLOCK_SIZE)
    cluster.kill_nodes(*set(cluster.get_nodes()) - set(uninformed_names))
    restore_disks(cluster, metadata_names)
    cluster.start_nodes(*metadata_names, *uninformed_names, "gateway-0")
    assert can_read(uri, 120), "a cold start with 8 witnesses does not serve"

    cluster.start_nodes(*informed_names)
    wait_until(lambda: "was rolled back" in cluster.run("status", expected_status=None).stdout,
               "status reports the rollback")
