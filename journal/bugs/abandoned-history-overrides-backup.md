# An abandoned or forked history was preferred to a later backup

Suspected by a model that read `lacks_backup_state()`, and reproduced by another in a simulated cluster. In both cases `force-quorum --backup` returned zeros for blocks that the backup had.

| Case | Cause | Fix |
|---|---|---|
| A forced quorum was interrupted, the groups continued without it, and later only its source was left. | A later generation always won. | A generation that still has its predecessor has served nothing, so the predecessor's log is compared. |
| A replica on an old disk restarted with unapplied entries at the backup's index. | Without terms, that log could not be told from one with later writes. | A backup names each group's last entry. Terms are random, so a fork lacks it. |

**What failed.** Two attempts did not reproduce the first case. A source that has restarted reports its predecessor anyway, and one that reaches its witnesses is superseded within
200 ms. It must have been paused or cut off, and still be cut from the storage nodes when the plan is made.

A random test also showed the opposite mistake. A follower that had not yet applied its shard's first volume counted as blank, so a working shard seemed to lack
the backup. The terms now decide in both directions.

**Cost.** One field for each group in the manifest, from format version 5 on. An earlier backup lacks it, and keeps the second case.

**Tests.** `LaterBackupIsPreferredToTheAbandonedGeneration` and `ABackupIsPreferredToAnOldDiskWithUnappliedEntriesAtItsIndex`.
