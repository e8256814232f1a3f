"""Stop permits whose holder the cluster cannot identify."""

import os
import subprocess

import pytest

from harness.cluster import BINARY
from harness.known_issue import check_command, check_promise, expect_failure
from test_permit_holders import cluster, kill_restart
from test_resumed_restart import RESTART
from test_rolling_restart import list_reserved_nodes

__all__ = ["cluster"]  # Fixtures.


@expect_failure("the holder of a permit is a login name and a host", is_strict=True)
def test_end_of_maintenance_keeps_the_permit_of_another_operator(cluster):
    for duration in ("2h", "1h"):
        cluster.run("node", "safe-to-stop", "storage-0", "--reserve", duration, "--wait")

    cluster.run("maintenance", "end", "storage-0")

    check_promise(list_reserved_nodes(cluster), "one command has ended both permits")


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
@expect_failure("only its machine can tell a killed restart from a running one", is_strict=True)
def test_killed_restart_can_be_resumed_after_a_reboot(cluster, scratch_directory):
    kill_restart(cluster, scratch_directory)
    boot_id_path = scratch_directory / "boot_id"
    boot_id_path.write_text("another-boot\n")

    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c",
         'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path, BINARY,
         "--config", cluster.directory / "client.toml", "--timeout", "10", *RESTART,
         "--from", "rack-3", "--exec", "true"], capture_output=True, text=True)

    assert "Restarting" in result.stderr, result.stderr
    check_command(result)
