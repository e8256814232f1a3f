"""Commands of release 0.2.0 on a cluster with format version 3."""

import pytest

from harness.cluster import Cluster
from harness.known_issue import check_promise, expect_failure
from harness.releases import run_release

pytestmark = pytest.mark.previous_release


@pytest.mark.parametrize("arguments", [
    ("volume", "list"),
    pytest.param(("node", "drain", "storage-0"),
                 marks=expect_failure("only a command that loads a view checks the format"))])
def test_old_command_fails_after_the_finalization(scratch_directory, arguments):
    with run_release("0.2.0", scratch_directory) as old:
        new = Cluster(old.directory)
        old.stop_all()
        new.start_all()
        new.run("cluster", "finalize-upgrade", "--yes")

        result = old.run(*arguments, "--timeout", 20, expected_status=None)

        check_promise(result.returncode == 1, f"{arguments} printed {result.stdout!r}")
