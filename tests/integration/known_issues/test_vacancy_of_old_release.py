"""Metadata disks that were copied during a vacancy that release 0.3.0 has filled."""

from pathlib import Path

import pytest

from harness.cluster import MIB, Cluster
from harness.disk_copies import restore_disks
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, can_read
from harness.waiting import wait_until
from test_metadata_vacancies import offer_to_fill_vacancies

pytestmark = pytest.mark.previous_release


def has_halted(cluster: Cluster) -> bool:
    return any("group halted" in log for log in cluster.read_logs().values())


@expect_failure("a leader of 0.3.0 fills a vacancy with 3 of the 4 voters", is_strict=True)
def test_three_old_disks_halt_no_group(scratch_directory: Path) -> None:
    with run_release("0.3.0", scratch_directory, **SMALL_CLUSTER | {"metadata_nodes": 7}) as old:
        uri = old.create_attached_volume("vm", MIB)
        client, old_names = offer_to_fill_vacancies(old, uri)
        client.write(0, b"end")
        assert not has_halted(old)
        old.kill_nodes(*(name for name, node in old.get_nodes().items() if node["pid"]))
        restore_disks(old, old_names)
        cluster = Cluster(old.directory)
        vacant_names = cluster.get_node_names("metadata")[4:]
        cluster.start_nodes(*(name for name in cluster.get_node_names()
                              if name not in vacant_names))

        wait_until(lambda: has_halted(cluster) or can_read(uri, 2), "a group halts or serves")
        check_promise(not has_halted(cluster), "three old disks have halted a group")
