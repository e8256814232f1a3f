"""Expirations whose remaining backups lack an object."""

import pytest

from harness.client import Client, generate_data
from harness.cluster import MIB
from harness.s3_mock import S3Mock
from harness.scenarios import SMALL_CLUSTER
from test_s3_faults import REPOSITORY, write_config


@pytest.mark.parametrize("is_pack_missing", [False, True])
def test_expiry_keeps_a_backup_that_restores(start_cluster, scratch_directory, monkeypatch,
                                             is_pack_missing):
    cluster = start_cluster(**SMALL_CLUSTER)
    client = Client(cluster.create_attached_volume("vm", MIB))
    with S3Mock() as server:
        monkeypatch.setenv("CALDERA_S3_CONFIG",
                           str(write_config(scratch_directory / "s3.toml", server.endpoint)))
        for seed, name in enumerate(("vm@first", "vm@second")):
            client.write(0, generate_data(MIB, seed=seed))
            cluster.run("snapshot", "create", name)
            cluster.run("backup", "create", name, REPOSITORY)
        client.disconnect()
        _, second_pack = server.list_keys("site/data/")
        if is_pack_missing:
            del server.objects[second_pack]
        cluster.run("backup", "verify", f"{REPOSITORY}/vm@first")

        expiry = cluster.run("backup", "expire", REPOSITORY, "vm", "--keep", 1, "--yes",
                             expected_status=None)

        statuses = [cluster.run("backup", "verify", f"{REPOSITORY}/{name}",
                                expected_status=None).returncode
                    for name in ("vm@first", "vm@second")]
        assert 0 in statuses, (
            f"no backup restores after an expiry with the status "
            f"{expiry.returncode}: {expiry.stdout}")
