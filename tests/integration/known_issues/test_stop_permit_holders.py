"""Stop permits that end without their holder, outlast it, or omit a node of their rack."""

import os
import shlex
import signal
import subprocess

import pytest

from harness.known_issue import check_promise, expect_failure
from harness.scenarios import reconfigure_nodes
from harness.waiting import wait_until
from test_resumed_restart import CLUSTER_OPTIONS, RESTART
from test_rolling_restart import list_reserved_nodes
from test_transfer_endings import start_command


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**CLUSTER_OPTIONS)


@expect_failure("the permits of all operators have one ID", is_strict=True)
def test_end_of_maintenance_keeps_the_permit_of_another_operator(cluster):
    for duration in ("2h", "1h"):
        cluster.run("node", "safe-to-stop", "storage-0", "--reserve", duration, "--wait")

    cluster.run("maintenance", "end", "storage-0")

    check_promise(list_reserved_nodes(cluster), "one command has ended both permits")


@expect_failure("a permit lists the nodes that its rack had at the time", is_strict=True)
def test_host_that_joins_a_rack_has_its_permit(cluster):
    cluster.run("node", "safe-to-stop", "--rack", "rack-4", "--reserve", "2h", "--wait")

    reconfigure_nodes(cluster, "storage-0", rack="rack-4")

    check_promise("storage-0" in list_reserved_nodes(cluster), "storage-0 has no permit")


@expect_failure("a killed restart is indistinguishable from a running one", is_strict=True)
def test_killed_restart_can_be_resumed(cluster, scratch_directory):
    marker_path = scratch_directory / "started"
    with start_command(cluster, *RESTART, "--from", "rack-3", "--exec",
                       f"touch {shlex.quote(str(marker_path))}; sleep 5",
                       stdin=subprocess.DEVNULL, start_new_session=True) as restart:
        wait_until(marker_path.exists, "the restart has the permit of rack-3")
        os.killpg(restart.pid, signal.SIGKILL)

    result = cluster.run(*RESTART, "--from", "rack-3", "--exec", "true", "--timeout", 10,
                         expected_status=None)

    check_promise(result.returncode == 0, result.stderr)
