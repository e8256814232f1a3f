# A snapshot with a future time stops the expiry of backups

**Found by** a model that reviewed the backups. It is open.

**Symptom.** After one snapshot from a clock that was ahead, no backup of its volume expired until that time.

**Cause.** A backup expires only for successors whose snapshots are at least as new.

**Failed attempts.** A writer limited each time to its own clock plus 15 minutes, and stored the result in the manifest (1f6522ac). With a clock that was an hour
fast, a model's late backup of an older snapshot then displaced a newer one. A limit of a day, and the original order among limited times (1e1e3ae2), only narrowed that:
an older snapshot that is uploaded near or after its wrong time looks like a new one from a correct clock. Deleting a newer backup is worse than keeping too many, so both were undone.

**Tests.** `SnapshotWithAFutureTimeExpires` is an expected failure. `SnapshotsOfOneFastClockKeepTheirOrder` and `VeryLateBackupFromAFastClockDisplacesNothing` fail with the first and the second attempt.
