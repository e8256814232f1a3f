# A late backup lets an intact one expire for an incomplete one

**Found by** a model that tested the expiry of backups.

**Symptom.** Snapshots were uploaded in the order Tuesday, Wednesday, Monday, and the bucket lost a pack of Wednesday.
`backup expire --keep 1` deleted Tuesday, which was the newest intact backup. Without the third upload, it refuses.

**Cause.** `attempt_expiry()` lists the objects of the last upload, and not those of the backups that displace the expired ones.

**Fix.** An expiry also lists the objects of the backup with the newest snapshot, and refuses if one is missing. So does a backup of an older
snapshot with `--keep`, which then commits without expiring any.

**Cost.** Those two cases read the indexes and listings of one more backup.

**Test.** `tests/integration/test_expiry_after_late_backup.py`.
