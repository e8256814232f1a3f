"""A backup that is reported as complete can be restored."""

from harness.known_issue import check_command, expect_failure
from test_s3_faults import REPOSITORY, cluster, server

__all__ = ["cluster", "server"]  # Fixtures.


@expect_failure("a backup shares a pack without reading it", is_strict=True)
def test_backup_after_the_damage_of_a_pack_is_restorable(cluster, server):
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    key = max(server.list_keys(), key=lambda name: len(server.objects[name]))
    contents = bytearray(server.objects[key])
    contents[len(contents) // 2] ^= 1
    server.objects[key] = bytes(contents)
    cluster.run("snapshot", "create", "vm@second")

    cluster.run("backup", "create", "vm@second", REPOSITORY)

    check_command(cluster.run("backup", "restore", f"{REPOSITORY}/vm@second", "restored",
                              expected_status=None))
