"""A `backup create` that succeeds leaves a backup that can be restored."""

import pytest

from test_s3_faults import REPOSITORY, cluster, server

__all__ = ["cluster", "server"]  # Fixtures.


@pytest.mark.parametrize("is_missing", [False, True])
def test_repetition_of_a_lost_backup_fails(cluster, server, is_missing):
    cluster.run("backup", "create", "vm@first", REPOSITORY)
    if is_missing:
        del server.objects[server.list_keys("site/data/")[0]]
    else:
        server.damage_largest_object()

    for options in [], ["--full"]:
        result = cluster.run("backup", "create", "vm@first", REPOSITORY, *options,
                             expected_status=1)
        assert "which is lost: take a new snapshot" in result.stderr
