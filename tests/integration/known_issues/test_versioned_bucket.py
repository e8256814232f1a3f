"""Backups to a bucket of Ceph's gateway whose versioning is enabled."""

from harness.known_issue import check_command, expect_failure
from test_s3_faults import cluster

__all__ = ["cluster"]  # Fixtures.


@expect_failure("Ceph 16 ignores If-None-Match in a versioned bucket", is_strict=True)
def test_backup_to_a_versioned_bucket(cluster, bucket):
    cluster.run("backup", "create", "vm@first", bucket.address)
    bucket.call("put_bucket_versioning", VersioningConfiguration={"Status": "Enabled"})
    cluster.run("snapshot", "create", "vm@second")

    check_command(cluster.run("backup", "create", "vm@second", bucket.address,
                              expected_status=None))
