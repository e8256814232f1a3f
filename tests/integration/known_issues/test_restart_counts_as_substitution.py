"""A plain restart of storage nodes whose names once had another disk."""

import signal

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster, run_caldera
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release
from harness.scenarios import try_write
from harness.waiting import wait_until

NAMES = [f"storage-{index}" for index in range(9)]
REASON = "each registration counts as a substitution"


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
    drain = cluster.run("node", "drain", "storage-13", "--wait", "--timeout", 25,
                        expected_status=None)
    check_promise(drain.returncode == 0, f"the drain waits: {cluster.get_status()['warnings']}")


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=expect_failure(REASON))])
def test_drain_ends_after_a_rolling_restart(cluster, restarts):
    renew_disks(cluster)
    Client(cluster.create_attached_volume("vm", 16 * MIB)).write(0, b"d" * 16 * MIB)
    restart_in_turn(cluster, NAMES if restarts else [])
    check_drain_ends(cluster)


@pytest.mark.previous_release
@pytest.mark.parametrize("upgrades", [False, pytest.param(True, marks=expect_failure(REASON))])
def test_drain_ends_after_a_rolling_upgrade(scratch_directory, upgrades):
    with run_release("0.2.0", scratch_directory) as old:
        renew_disks(old)
        Client(old.create_attached_volume("vm", 16 * MIB)).write(0, b"d" * 16 * MIB)
        cluster = Cluster(old.directory) if upgrades else old
        for role in ("metadata", "storage", "gateway", "worker"):
            restart_in_turn(cluster, cluster.get_node_names(role))
        cluster.run("cluster", "finalize-upgrade", "--yes")
        check_drain_ends(cluster)


@pytest.mark.parametrize("restarts", [False, pytest.param(True, marks=expect_failure(REASON))])
def test_discards_free_space_after_a_rolling_restart(start_cluster, restarts):
    cluster = start_cluster(disk_size="48M")
    renew_disks(cluster)
    size = int(0.7 * cluster.get_status()["writable_bytes"]) // MIB * MIB
    client = Client(cluster.create_attached_volume("vm", 2 * size))
    client.write(0, b"d" * size)
    restart_in_turn(cluster, NAMES if restarts else [])

    for offset in range(0, size, MIB):
        client.discard(offset, MIB * 3 // 4)
    for offset in range(size, size * 7 // 4, MIB):
        outcome = try_write(client, 90, offset, MIB)
        if outcome != "ok":
            check_promise(False, f"outcome={outcome} offset={offset} size={size} "
                                 f"writable_bytes={cluster.get_status()['writable_bytes']}")
