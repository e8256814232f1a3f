"""The stop permits of two operators who share an account on one host."""

from harness.known_issue import check_promise, expect_failure
from test_permit_holders import cluster
from test_rolling_restart import list_reserved_nodes

__all__ = ["cluster"]  # Fixtures.


@expect_failure("the holder of a permit is a login name and a host", is_strict=True)
def test_end_of_maintenance_keeps_the_permit_of_another_operator(cluster):
    for duration in ("2h", "1h"):
        cluster.run("node", "safe-to-stop", "storage-0", "--reserve", duration, "--wait")

    cluster.run("maintenance", "end", "storage-0")

    check_promise(list_reserved_nodes(cluster), "one command has ended both permits")
