# A snapshot with a future time stopped the expiry of backups

**Found by** a model that reviewed the backups.

**Symptom.** After one snapshot from a clock that was ahead, no backup of its volume expired until that time.

**Cause.** A backup expires only for successors whose snapshots are at least as new.

**Fix.** A writer limits each time to its own clock plus 15 minutes, and stores the result in the manifest. An S3 server refuses the signature of a writer
whose clock is further off, so the limit is never before the true time, and a late backup of an older snapshot still displaces nothing.

**Tests.** `SnapshotWithAFutureTimeExpires`, `LateBackupDoesNotDisplaceASnapshotWithAFutureTime`.
