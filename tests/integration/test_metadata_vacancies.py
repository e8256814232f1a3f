"""Metadata disks that were copied while members were vacant."""

import time

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.disk_copies import copy_disks, restore_disks
from harness.scenarios import SMALL_CLUSTER, try_write
from harness.waiting import wait_until


def offer_to_fill_vacancies(cluster: Cluster, uri: str) -> tuple[Client, list[str]]:
    """Vacates the last 3 of 7 members, and starts them again beside only 3 of the voters.

    Returns a client that has written b"new", and those voters, whose disks have been copied.
    """
    names = cluster.get_node_names("metadata")
    voter_names, vacant_names = names[:4], names[4:]
    cluster.kill_nodes(*names)
    cluster.start_nodes(*voter_names)
    # The declaration vacates the members at once, instead of after 20 s.
    addresses = [cluster.get_nodes()[name]["host"] + ":7400" for name in vacant_names]
    wait_until(lambda: cluster.run("metadata", "declare-lost", *addresses, "--yes",
                                   expected_status=None).returncode == 0, "the members are lost")
    client = Client(uri)
    client.write(0, b"new")
    time.sleep(2)  # Every voter stores the vacancies.
    leader_names = {group["leader"] for group in cluster.run_json("metadata", "groups")}
    stale_name = next(name for name in voter_names if name not in leader_names)
    old_names = [name for name in voter_names if name != stale_name]
    cluster.kill_nodes(stale_name)
    copy_disks(cluster, old_names)
    cluster.start_nodes(*vacant_names)
    return client, old_names


def test_three_old_disks_from_a_time_of_vacancies_cause_no_fork(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"metadata_nodes": 7})
    names = cluster.get_node_names("metadata")
    voter_names, vacant_names = names[:4], names[4:]
    client, old_names = offer_to_fill_vacancies(cluster, cluster.create_attached_volume("vm", MIB))
    assert try_write(client, 10, MIB // 2) == "timeout", "three voters have filled a vacancy"
    cluster.kill_nodes(*old_names, *vacant_names)
    restore_disks(cluster, old_names)
    cluster.start_nodes(*voter_names)

    assert client.read(0, 3) == b"new"
    client.write(0, b"end")
    cluster.start_nodes(*vacant_names)
    cluster.wait_until_healthy()
    assert client.read(0, 3) == b"end"
    logs = "".join(cluster.read_logs().values())
    assert "metadata rolled back" not in logs and "raft_group_halted" not in logs
