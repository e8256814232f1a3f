"""The drain of an empty node, after the forced removal of another node of its host."""

import pytest

from harness.known_issue import check_promise, expect_failure
from harness.waiting import wait_until
from test_drain_guards import (NEW_NAMES, OLD_NAMES, start_storage_nodes, swap_disks,
                               write_without_new_nodes)

NAME = "storage-15"


@pytest.mark.parametrize("shares_host", [
    False, pytest.param(True, marks=expect_failure("the removed node counts as a previous disk"))])
def test_drain_ends_after_a_forced_removal(start_cluster, shares_host):
    cluster = start_storage_nodes(start_cluster, 16)
    hosts = {node["name"]: node["host"] for node in cluster.run_json("node", "list")}
    cluster.run("node", "drain", NAME, "--wait")
    cluster.kill_nodes(NAME)
    cluster.run("node", "remove", NAME)
    write_without_new_nodes(cluster)
    swap_disks(cluster, NEW_NAMES)
    cluster.run("node", "drain", *OLD_NAMES)
    wait_until(lambda: not any(drain["fragment_count"]
                               for drain in cluster.run_json("node", "drain-status")),
               "all fragments have moved")
    cluster.kill_nodes(*OLD_NAMES)
    cluster.run("node", "remove", *OLD_NAMES, "--force")
    (cluster.directory / NAME / "disk").unlink()
    cluster.set_config_value(NAME, "host", hosts["storage-0" if shares_host else NAME])
    cluster.start_nodes(NAME)
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 12, f"{NAME} has joined")

    drain = cluster.run("node", "drain", NAME, "--wait", "--timeout", 30, expected_status=None)
    status = cluster.get_status()
    cluster.kill_nodes(NAME)
    removal = cluster.run("node", "remove", NAME, "--force", expected_status=None)

    check_promise(drain.returncode == 0 or removal.returncode == 0,
                  f"drain={drain.stderr!r} removal={removal.stderr!r} "
                  f"problems={status['problems']} warnings={status['warnings']}")
