"""A plain restart of storage nodes whose names once had another disk."""

import signal

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster, run_caldera
from harness.releases import run_release
from harness.waiting import wait_until

NAMES = [f"storage-{index}" for index in range(9)]


def renew_disks(cluster):
    """Drains and removes the nodes NAMES, and adds them again on blank disks."""
    for names in (NAMES[:3], NAMES[3:6], NAMES[6:]):
        cluster.run("node", "drain", *names, "--wait")
        cluster.kill_nodes(*names)
        cluster.run("node", "remove", *names)
        for name in names:
            run_caldera("disk", "erase", cluster.directory / name / "disk", "--yes")
            cluster.set_config_value(name, "accept_data_loss", "no")  # The default.
        cluster.start_nodes(*names)
        wait_until(lambda: cluster.get_status()["usable_host_count"] == 14, f"{names} have joined")


def restart_in_turn(cluster, names):
    for name in names:
        cluster.kill_nodes(name, signal_number=signal.SIGTERM)
        cluster.start_nodes(name)
        cluster.run("node", "wait", name)


def check_drain_ends(cluster):
    drain = cluster.run("node", "drain", "storage-13", "--wait", "--timeout", 120,
                        expected_status=None)
    assert drain.returncode == 0, cluster.get_status()["warnings"]


def test_drain_ends_after_a_rolling_restart(cluster):
    renew_disks(cluster)
    Client(cluster.create_attached_volume("vm", 16 * MIB)).write(0, b"d" * 16 * MIB)
    restart_in_turn(cluster, NAMES)
    check_drain_ends(cluster)


@pytest.mark.previous_release
def test_drain_ends_after_a_rolling_upgrade(scratch_directory):
    with run_release("0.3.0", scratch_directory) as old:
        renew_disks(old)
        Client(old.create_attached_volume("vm", 16 * MIB)).write(0, b"d" * 16 * MIB)
        cluster = Cluster(old.directory)
        for role in ("metadata", "storage", "gateway", "worker"):
            restart_in_turn(cluster, cluster.get_node_names(role))
        cluster.run("cluster", "finalize-upgrade", "--yes")
        check_drain_ends(cluster)
