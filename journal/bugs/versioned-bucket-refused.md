# Ceph 16's versioned buckets got no backups

**Found by** a model that followed the manual's advice to enable versioning.

**Symptom.** Each backup failed, because the server ignores `If-None-Match`.

**Cause.** The creation of a manifest was the only way in which writers excluded each other.

| Option | Result |
|---|---|
| A lock entry and a listing, as exports use | A killed writer would block the volume's backups until an operator deletes its entry. |
| The oldest version of a manifest wins | Every reader would have to list versions. |
| Single-decree Paxos over the listing | Chosen. Readers do not change, and no timer decides. A server that honors the header is used as before. |

**Cost.** About 9 more requests for a backup there. An expiry that fails between its proposal and its manifest is completed by the next writer.

**Tests.** `test_versioned_bucket.py`, `ConcurrentWritersTest` with a store that overwrites, and `tests/model/manifest_ballots.pml`.
