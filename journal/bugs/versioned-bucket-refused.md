# Ceph 16's versioned buckets get no backups

**Found by** a model that followed the manual's advice to enable versioning. The bug is open.

**Symptom.** Each backup fails, because the server ignores `If-None-Match`.

**Cause.** The conditional creation of an object is the only way in which writers exclude each other.

| Option | Result |
|---|---|
| A lock entry and a listing, as exports use | A killed writer would block the volume's backups until an operator deletes its entry. |
| The oldest version of a manifest wins | Every reader would have to list versions. |
| Single-decree Paxos over the listing, so that all writes of a manifest are equal | Built in 62b3c8ba, and undone. |

Spin confirmed that the writers agree, and concurrent backups to Ceph passed. A model that tested the change then lost backups in three ways:

| Trigger | Result |
|---|---|
| A writer fails after its proposal. | Paxos makes the next writer complete it, at any later time and with its expiry. After a failed `expire --keep 0`, a plain backup deleted all others. |
| A worker has another key, before the first manifest exists. | It overwrites the descriptor, which the header had protected too, and the repository has two keys. |
| Versioning is enabled during a backup. | That writer still trusts its probe, and overwrites the manifest of one that has succeeded. |

The last two need only further reads. The first is inherent: a writer can refuse a proposal that expires more than its own, but that blocks the
volume's backups, as the lock does. The refusal loses nothing, so it stays.

**Test.** `known_issues/test_versioned_bucket.py`.
