# The repetition of a lost backup succeeded

**Found by** a model that deleted a pack, and repeated `backup create` as the error of `verify` suggests.

**Symptom.** The command printed "Backed up", also with `--full`, and the restore failed.

**Cause.** A backup that the manifest lists counted as complete.

**Fix.** The command lists its objects, downloads the packs with a changed ETag, and fails with the advice to take a new snapshot. `backup expire` makes the same check.
A worker skips such a snapshot, because a failure would block the volume's later backups, which replace the pack.

**Test.** `test_repeated_lost_backup.py`.
