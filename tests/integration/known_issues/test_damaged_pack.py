"""A backup that is reported as complete can be restored."""

from harness.known_issue import check_command, expect_failure
from test_s3_faults import REPOSITORY, cluster, server

__all__ = ["cluster", "server"]  # Fixtures.


@expect_failure("a pack with an unchanged ETag is read once in 30 days", is_strict=True)
def test_backup_after_silent_damage_of_a_pack_is_restorable(cluster, server):
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    server.damage_largest_object(keeps_etag=True)
    cluster.run("snapshot", "create", "vm@second")

    cluster.run("backup", "create", "vm@second", REPOSITORY)

    check_command(cluster.run("backup", "restore", f"{REPOSITORY}/vm@second", "restored",
                              expected_status=None))
