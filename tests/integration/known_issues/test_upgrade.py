"""Upgrades from release 0.1.0 that meet a fault."""

import shutil
import time

import pytest

from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.known_issue import check_promise, check_promise_within, expect_failure
from harness.releases import run_release
from harness.scenarios import can_read
from test_disaster_recovery import start_without_waiting

pytestmark = pytest.mark.previous_release


@expect_failure("release 0.1.0 records no vacancy, so the groups wait for the dead node")
def test_upgrade_tolerates_a_dead_metadata_node(scratch_directory):
    with run_release("0.1.0", scratch_directory) as old:
        uri = old.create_attached_volume("vm", MIB)
        old.kill_nodes("metadata-6")
        time.sleep(25)  # Longer than the vacancy timeout.
        old.stop_all()
        Cluster(old.directory).start_nodes(*set(old.get_node_names()) - {"metadata-6"})

        check_promise_within(20, lambda: can_read(uri, 5), "reads stall")


@expect_failure("at format version 1, a replaced disk is retired for release 0.1.0")
def test_return_to_the_old_release_after_late_mounts(scratch_directory):
    with run_release("0.1.0", scratch_directory) as old:
        uri = old.create_attached_volume("vm", 40 * MIB)
        Client(uri).write(0, b"d" * 40 * MIB)
        old.stop_all()
        paths = [old.directory / name for name in old.get_node_names("storage")[:5]]
        for path in paths:
            path.rename(path.with_suffix(".unmounted"))
        Cluster(old.directory).start_all()
        time.sleep(10)
        old.stop_all()
        for path in paths:
            shutil.rmtree(path)
            path.with_suffix(".unmounted").rename(path)
        start_without_waiting(old)

        check_promise_within(20, lambda: old.get_status()["health"] == "ok", "health is not ok")
        check_promise(can_read(uri, 20, 40 * MIB), "reads fail")
