"""The stop permits of `cluster restart --from`."""

import concurrent.futures
import shlex

import pytest

from harness.cluster import Cluster
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_rolling_restart import list_reserved_nodes

CLUSTER_OPTIONS = SMALL_CLUSTER | {"storage_nodes": 14, "racks": 5}
RESTART = ["cluster", "restart", "--role", "storage"]


@pytest.mark.previous_release
@pytest.mark.parametrize("uses_old_command", [True, False])
def test_failed_restart_continues_during_an_upgrade(scratch_directory, uses_old_command):
    with run_release("0.4.0", scratch_directory, **CLUSTER_OPTIONS) as old:
        cluster = old if uses_old_command else Cluster(old.directory)
        cluster.run(*RESTART, "--from", "rack-3", "--exec", "exit 7", expected_status=1)
        assert list_reserved_nodes(cluster) == ["storage-3", "storage-8", "storage-13"]

        result = cluster.run(*RESTART, "--from", "rack-3", "--exec", "true", "--timeout", 30,
                             expected_status=None)

        assert "storage-3" not in list_reserved_nodes(cluster), result.stderr
        assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("options", [[], ["--from", "rack-0"]], ids=["from-start", "resumed"])
def test_restart_keeps_the_permit_of_a_running_restart(start_cluster, scratch_directory, options):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    started, released = scratch_directory / "started", scratch_directory / "released"
    command = (f"touch {shlex.quote(str(started))}; "
               f"until test -e {shlex.quote(str(released))}; do sleep 0.2; done; exit 7")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(cluster.run, *RESTART, "--exec", command, expected_status=1)
        try:
            wait_until(started.exists, "the first restart has the permit of rack-0")
            # The command succeeds only in rack-0.
            result = cluster.run(*RESTART, *options, "--timeout", 20, "--exec",
                                 'case $CALDERA_NODES in storage-0|storage-5|storage-10) ;; '
                                 '*) exit 7; esac', expected_status=1)
            assert 'has stopped at "rack-1"' in result.stderr
            reserved_nodes = list_reserved_nodes(cluster)
        finally:
            released.touch()

    assert reserved_nodes == ["storage-0", "storage-5", "storage-10"], (
        f"the command for rack-0 is running, and {reserved_nodes} have permits")
