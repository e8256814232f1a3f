"""A `backup create` that succeeds leaves a backup that can be restored."""

import pytest

from test_s3_faults import REPOSITORY, cluster, server

__all__ = ["cluster", "server"]  # Fixtures.


@pytest.mark.parametrize("is_missing, options", [(False, []), (True, []), (True, ["--full"])])
def test_repetition_of_a_lost_backup_replaces_it(cluster, server, is_missing, options):
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    if is_missing:
        del server.objects[server.list_keys("site/data/")[0]]
    else:
        server.damage_largest_object()

    cluster.run("backup", "create", "vm@first", REPOSITORY, *options)

    cluster.run("backup", "restore", f"{REPOSITORY}/vm@first", "restored")
