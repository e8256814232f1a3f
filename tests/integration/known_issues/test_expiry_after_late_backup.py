"""`backup expire` after the loss of a pack, if the last upload is that of an old snapshot."""

import pytest

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER
from test_s3_faults import REPOSITORY, server

__all__ = ["server"]  # A fixture.


@pytest.mark.parametrize("has_late_backup", [False, pytest.param(True, marks=expect_failure(
    "only the last upload is checked, although it displaces nothing", is_strict=True))])
def test_intact_backup_does_not_expire_for_an_incomplete_one(start_cluster, server,
                                                             has_late_backup):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    for name in ("monday", "tuesday", "wednesday"):
        client.write(0, generate_data(MIB, seed=name))
        cluster.run("snapshot", "create", f"vm@{name}")
    cluster.run("backup", "create", "vm@tuesday", REPOSITORY)
    earlier_keys = set(server.objects)
    cluster.run("backup", "create", "vm@wednesday", REPOSITORY)
    pack_key = max(set(server.objects) - earlier_keys, key=lambda key: len(server.objects[key]))
    if has_late_backup:
        cluster.run("backup", "create", "vm@monday", REPOSITORY)
    del server.objects[pack_key]
    cluster.run("backup", "verify", f"{REPOSITORY}/vm@tuesday")
    cluster.run("backup", "verify", f"{REPOSITORY}/vm@wednesday", expected_status=1)

    cluster.run("backup", "expire", REPOSITORY, "vm", "--keep", 1, "--yes", expected_status=None)

    names = [backup["snapshot"] for backup in cluster.run_json("backup", "list", REPOSITORY)]
    check_promise("vm@tuesday" in names, f"only {names} remain")
