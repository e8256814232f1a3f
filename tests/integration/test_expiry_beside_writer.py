"""`backup expire` while another writer expires a backup that it keeps."""

import pytest

from harness.cluster import MIB
from harness.s3_mock import S3Mock
from harness.scenarios import SMALL_CLUSTER
from test_s3_faults import REPOSITORY, write_config


@pytest.mark.parametrize("keep_count", [3, 2])
def test_expiry_succeeds_beside_a_backup(start_cluster, scratch_directory, monkeypatch, keep_count):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    for name in ("vm@first", "vm@second", "vm@third"):
        cluster.run("snapshot", "create", name)
    with S3Mock() as server:
        monkeypatch.setenv("CALDERA_S3_CONFIG",
                           str(write_config(scratch_directory / "s3.toml", server.endpoint)))
        for name in ("vm@first", "vm@second"):
            cluster.run("backup", "create", name, REPOSITORY)
        first_manifest, _ = server.list_keys("site/manifests/")

        def create_third_backup(request):
            if request.key == first_manifest:
                server.hook = None
                cluster.run("backup", "create", "vm@third", REPOSITORY, "--keep", keep_count)

        server.hook = create_third_backup
        expiry = cluster.run("backup", "expire", REPOSITORY, "vm", "--keep", 9, "--yes",
                             expected_status=None)

        assert len(cluster.run_json("backup", "verify", REPOSITORY)) == keep_count
        assert expiry.returncode == 0, f"the expiry fails: {expiry.stderr}"
