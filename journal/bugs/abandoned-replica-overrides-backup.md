# An abandoned replica was preferred to a later backup

Found by a model testing the recovery commands.

**Symptom.** A shard was recovered on other nodes, and a former member returned. After a second disaster, `force-quorum --backup`
continued from that member, so backed-up blocks read as zeros. With all former members, it refused to run.

**Cause.** The planner preferred any replica to the backup.

**Fix.** It ignores the replicas and layouts of a generation before the backup's.

Within one generation, see [the blank cluster's shard](blank-shard-overrides-backup.md) and
[the cluster group](old-cluster-group-overrides-backup.md).

**Tests.** `ABackupOfALaterGenerationIsPreferred`.
