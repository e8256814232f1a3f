# Backups whose base needed a down shard held all slots

**Found by** a model that tested [an earlier fix](backups-of-clones-of-down-shard.md).

**Symptom.** 34 moved and flattened volumes kept an unrelated volume from its backups for 5 minutes.

**Cause.** A job probed the ancestors of its snapshot, but not those of the previous backup's snapshot, with which it compares.

**Fix.** It probes both.

**Test.** `test_backup_base_in_down_shard.py`.
