# A repeated recovery preferred the blank cluster's shard to the backup

Found by a model testing the fixes of the recovery commands.

**Symptom.** During `force-quorum --backup` on blank disks, the node that had received a shard died before it replicated it. The repeated
command continued from an empty replica, and succeeded. The shard's volumes vanished, and `resume-reclamation` deleted their data.

**Cause.** The blank cluster's shard replicas were recognized only by the same node's cluster group, which had been restored already.

**Fix.** The backup of a shard replaces a replica that has applied its log and never had a volume, or whose log ends before the backup's index.
The latter also covers old disks.

A replica that has restarted without a leader needed [a later fix](restarted-replica-overrides-backup.md).

**Tests.** `ARepeatedRecoveryIgnoresTheShardOfTheBlankCluster`, `ARollbackThatThePlanCouldNotSeeEndsTheCommand`.
