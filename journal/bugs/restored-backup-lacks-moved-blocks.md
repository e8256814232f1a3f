# A restored metadata backup cannot read the blocks that have moved since

Open. Known since [metadata backups](../disaster-recovery.md) exist. A model made the attempt below.

**Symptom.** After a restore, a block gives `EIO` if a destage, a compaction or a rebalance has moved it since the backup, even if it was never overwritten.

**Cause.** The restored map names the previous fragments, which were deleted. Only the lost metadata knew the new ones.

**Failed attempt.** A prototype made `is_garbage()` false for every fragment from before the backup. It ran in a simulated cluster of 14 disks of 16 MiB: fill, back up,
overwrite twice the data in random extents of 16 KiB, restore, and read 40 blocks. One run each:

| Data, of the usable capacity | Space used without the pin | With it | Overwrites finished with it | Unreadable without it | With it |
|---|---|---|---|---|---|
| 20% | 22% | 43% | All | 40 | 0 |
| 40% | 45% | 83% | 54%, then errors | 40 | 0 |
| 55% | 63% | 95% | 23%, then errors | 40 | 0 |
| 70% | 75% | 94% | 9%, then errors | 40 | 0 |

The pin costs at most one copy of the backup's state, and not the whole journal, as first assumed. But random overwrites make the cleaner rewrite every chunk, so it costs all of that.
From 40% on, taking a backup made guests' writes fail, which is worse than the bug. The prototype was not kept.

**No complete fix exists.** A cluster that is over half full can be overwritten whole with other data, and cannot hold both states.

**Untried.** Both are new features that help in part:

- Release the pin when space is short. It would help clusters below about a third full.
- Store each chunk's maps, blocks and versions in the chunk, and scan the disks after a restore. That finds the moved blocks without more space, but not the overwritten ones.

**Test.** `RestoredBackupReadsABlockThatWasDestagedSince` is expected to fail.
