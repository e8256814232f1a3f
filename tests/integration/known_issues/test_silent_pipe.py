"""An import whose standard input stays open without data."""

import subprocess

from harness.cluster import BINARY, MIB
from harness.known_issue import check_promise_within, expect_failure
from harness.scenarios import SMALL_CLUSTER


@expect_failure("the wait for a pipe has no deadline")
def test_import_from_a_silent_pipe_times_out(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    with subprocess.Popen([BINARY, "--config", cluster.directory / "client.toml", "--timeout", "3",
                           "volume", "import", "-", "vm", "--size", str(MIB)],
                          stdin=subprocess.PIPE) as process:
        check_promise_within(10, lambda: process.poll() is not None, "the import still waits")
