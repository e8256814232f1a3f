"""Expiry after the loss of a pack, if the last upload is that of an old snapshot."""

import pytest

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from test_s3_faults import REPOSITORY, server

__all__ = ["server"]  # A fixture.


@pytest.mark.parametrize("command", ["expire", "expire-after-late-backup", "create"])
def test_intact_backup_does_not_expire_for_an_incomplete_one(start_cluster, server, command):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    for name in ("monday", "tuesday", "wednesday"):
        client.write(0, generate_data(MIB, seed=name))
        cluster.run("snapshot", "create", f"vm@{name}")
    cluster.run("backup", "create", "vm@tuesday", REPOSITORY)
    earlier_keys = set(server.objects)
    cluster.run("backup", "create", "vm@wednesday", REPOSITORY)
    pack_key = max(set(server.objects) - earlier_keys, key=lambda key: len(server.objects[key]))
    if command == "expire-after-late-backup":
        cluster.run("backup", "create", "vm@monday", REPOSITORY)
    del server.objects[pack_key]
    cluster.run("backup", "verify", f"{REPOSITORY}/vm@tuesday")
    cluster.run("backup", "verify", f"{REPOSITORY}/vm@wednesday", expected_status=1)

    if command == "create":
        cluster.run("backup", "create", "vm@monday", REPOSITORY, "--keep", 1)
    else:
        cluster.run("backup", "expire", REPOSITORY, "vm", "--keep", 1, "--yes", expected_status=1)

    names = [backup["snapshot"] for backup in cluster.run_json("backup", "list", REPOSITORY)]
    assert "vm@tuesday" in names, f"only {names} remain"
    cluster.run("backup", "verify", f"{REPOSITORY}/vm@tuesday")
