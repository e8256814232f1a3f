"""Backups to a bucket of Ceph's gateway whose versioning is enabled."""

from concurrent.futures import ThreadPoolExecutor

from test_s3_faults import cluster

__all__ = ["cluster"]  # Fixtures.


def test_concurrent_backups_to_a_versioned_bucket(cluster, bucket):
    cluster.run("backup", "create", "vm@first", bucket.address)
    bucket.call("put_bucket_versioning", VersioningConfiguration={"Status": "Enabled"})
    names = [f"vm@later-{index}" for index in range(4)]
    for name in names:
        cluster.run("snapshot", "create", name)

    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda name: cluster.run("backup", "create", name, bucket.address),
                          names))

    assert len(cluster.run_json("backup", "verify", bucket.address)) == 5
    cluster.run("backup", "expire", bucket.address, "vm", "--keep", 0, "--yes")
    assert cluster.run_json("backup", "list", bucket.address) == []
