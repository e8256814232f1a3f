"""The hypervisor settings for the URI of a snapshot."""

import shlex
import subprocess

from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.load import run_tool
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS


@expect_failure("`relay add` does not know that an export is read-only")
def test_qemu_starts_with_the_settings_for_a_snapshot(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@base")
    arguments = run_tool(cluster.binary, "relay", "add", "--format=qemu",
                         input=cluster.attach("vm@base"))

    result = subprocess.run(
        ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-monitor", "stdio",
         *shlex.split(arguments)],
        input="quit\n", capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    check_promise(result.returncode == 0, result.stderr)
