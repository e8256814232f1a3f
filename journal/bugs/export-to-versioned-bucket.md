# Two exports to a versioned bucket both succeed

Found by a model that ran three exports at once against Ceph 16.

**Symptom.** In 2 of 25 rounds, two exports of different volumes to one name exited with 0. One image is then only an earlier version of the object. Without versioning, 0 of 25.

**Cause.** Ceph 16 ignores `If-None-Match` in a versioned bucket, so the second `PUT` of the lock replaces the first. A repository's writer tests for that, and an export does not.

**Fix.** The lock needs no conditional request. Each export creates its own entry, and continues only if the following listing shows no other. Two that meet may both fail.

**Test.** `tests/integration/test_export_to_versioned_bucket.py`, in which a mock server orders the requests.
