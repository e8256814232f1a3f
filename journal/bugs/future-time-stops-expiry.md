# A snapshot with a future time stopped the expiry of backups

**Found by** a model that reviewed the backups.

**Symptom.** After one snapshot from a clock that was ahead, no backup of its volume expired until that time.

**Cause.** A backup expires only for successors whose snapshots are at least as new.

**Fix.** A writer limits each time to its own clock plus a day, and stores the result in the manifest. An S3 server refuses the signature of a writer
whose clock is 15 minutes off, so the limit is never before the true time. Two backups with limited times keep the order of their original ones.

The first version had a limit of 15 minutes, and lacked that last rule. With a clock that was an hour fast, a model's late backup of an older snapshot displaced a newer one.

**What remains.** If a clock is over a day fast, an older snapshot that is uploaded only within a day of its wrong time, or after it, looks like a new one from a correct clock.

**Tests.** `SnapshotWithAFutureTimeExpires`, `LateBackupDoesNotDisplaceASnapshotWithAFutureTime`, `SnapshotsOfOneFastClockKeepTheirOrder`.
