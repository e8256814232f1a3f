# The repetition of a lost backup succeeded

**Found by** a model that deleted a pack, and repeated `backup create` as the error of `verify` suggests.

**Symptom.** The command printed "Backed up", also with `--full`, and the restore failed.

**Cause.** A backup that the manifest lists counted as complete.

**Fix.** The command lists its objects, and downloads the packs whose ETag has changed or is unrecorded. If one is lost, a new backup of the snapshot replaces the entry.
`backup expire` makes the same check.

The first fix only failed with an error. A worker then either recorded the lost backup as made, or would have blocked the volume's later ones.
It also trusted manifests of 0.4.0, which have no ETags, so `expire` deleted a good backup for a truncated one. A model that tested it found both.

**Tests.** `test_repeated_lost_backup.py`, `RepetitionReplacesALostBackupAndLeaksNothing`, `ExpiryVerifiesABackupWithoutEtagDigests`.
