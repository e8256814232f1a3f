# Later backups shared a damaged pack

**Found by** a model that reviewed the backups.

**Symptom.** After one bit of a pack changed, no later backup restored, the good ones expired, and `backup status` said `ok`.

**Cause.** A backup only listed the packs that it shared.

| Option | Result |
|---|---|
| Download every shared pack | Closes the bug, but each night costs the volume's size. Rejected. |
| Compare the listing's ETags with a digest in the manifest | Chosen. It needs no request, and finds every change through the S3 API. |
| Download each pack once in 30 days, at a time that its ID determines | Chosen too, for damage inside the server. It needs no state. A counter of backups would make hourly schedules download 24 times as much. |

The blocks of a pack that cannot be read are uploaded again, from the snapshot.

**Cost.** A month's backups download the volume once. Manifests of 0.4.0 have no digest, so the first backup after them downloads all that it shares.

**What remains.** Damage that keeps the ETag is shared for up to 30 days: `known_issues/test_damaged_pack.py`.

**Tests.** `BackupReplacesAPackWhoseEtagHasChanged`, `BackupsOfThirtyDaysVerifyEachSharedPackOnce`, `test_backup_after_the_damage_of_a_pack_is_restorable`.
