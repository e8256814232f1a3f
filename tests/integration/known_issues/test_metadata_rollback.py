"""Old metadata disks, and witnesses that are down."""

import subprocess
import time

import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_packets
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER, can_read, try_write
from harness.waiting import wait_until


def copy_disks(cluster, names):
    cluster.pause_nodes(*names)
    for name in names:
        path = cluster.directory / name / "disk"
        subprocess.run(["cp", "--sparse=always", path, path.with_suffix(".old")], check=True)
    cluster.resume_nodes(*names)


def restore_disks(cluster, names):
    for name in names:
        path = cluster.directory / name / "disk"
        path.with_suffix(".old").rename(path)


@expect_failure("witnesses that were down confirm a history without the changes of that time")
def test_rollback_is_detected_although_its_witnesses_start_last(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    metadata_names = cluster.get_node_names("metadata")
    uninformed_names = cluster.get_node_names("storage")[:8]
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    client.write(0, b"a" * BLOCK_SIZE)
    cluster.kill_nodes(*uninformed_names)
    copy_disks(cluster, metadata_names)
    client.discard(0, BLOCK_SIZE)
    cluster.kill_nodes(*set(cluster.get_nodes()) - set(uninformed_names))
    restore_disks(cluster, metadata_names)
    cluster.start_nodes(*metadata_names, *uninformed_names, "gateway-0")

    if can_read(uri, 30):
        data = Client(uri).read(0, 4)
        check_promise(data == bytes(4), f"the discarded block reads {data}")


@expect_failure("the voters of a time of vacancies elect a leader without the vacant members")
def test_three_old_disks_from_a_time_of_vacancies_cause_no_fork(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 7})
    names = cluster.get_node_names("metadata")
    voter_names, vacant_names = names[:4], names[4:]
    uri = cluster.create_attached_volume("vm", MIB)
    Client(uri).write(0, b"old")
    cluster.kill_nodes(*names)
    cluster.start_nodes(*voter_names)
    # The declaration vacates the members at once, instead of after 20 s.
    addresses = [cluster.get_nodes()[name]["host"] + ":7400" for name in vacant_names]
    wait_until(lambda: cluster.run("metadata", "declare-lost", *addresses, "--yes",
                                   expected_status=None).returncode == 0, "the members are lost")
    Client(uri).write(0, b"old")
    time.sleep(2)  # Every voter stores the vacancies.
    leader_names = {group["leader"] for group in cluster.run_json("metadata", "groups")}
    stale_name = next(name for name in voter_names if name not in leader_names)
    old_names = [name for name in voter_names if name != stale_name]
    cluster.kill_nodes(stale_name)
    copy_disks(cluster, old_names)
    cluster.start_nodes(*vacant_names)
    Client(uri).write(0, b"new")
    cluster.kill_nodes(*old_names, *vacant_names)
    restore_disks(cluster, old_names)
    cluster.start_nodes(*voter_names)

    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        check_promise("metadata rolled back" not in "".join(cluster.read_logs().values()),
                      "the old disks have elected a leader that lacks the last write")
        time.sleep(0.2)


@pytest.mark.skipif(not CAN_PARTITION, reason="needs root")
@expect_failure("a volume opens only once 4 witnesses have stored its last write")
def test_volume_with_an_unwitnessed_write_opens_with_three_storage_hosts(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    storage_names = cluster.get_node_names("storage")
    uri = cluster.create_attached_volume("vm", MIB)
    client = Client(uri)
    client.write(MIB // 2, b"a" * BLOCK_SIZE)
    with drop_packets(cluster, cluster.get_node_names("metadata"), storage_names[3:]):
        assert try_write(client, 2, MIB // 2) == "timeout"
        cluster.kill_nodes("gateway-0", *storage_names[3:])
    cluster.start_nodes("gateway-0")

    check_promise(can_read(uri, 15), "the read of an unallocated block waits")
