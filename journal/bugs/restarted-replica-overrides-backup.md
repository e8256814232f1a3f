# A restarted replica with a long, unconfirmed log was preferred to the backup

Suspected by the model that fixed [the blank cluster's shard](blank-shard-overrides-backup.md), and reproduced by another in a simulated cluster.

**Symptom.** A shard on blank or old disks went through many elections, and then restarted without a quorum. `force-quorum --backup` continued
from it. Backed-up volumes vanished, or their blocks read as zeros.

**Cause.** Elections had made its log longer than the backup's. Without a leader, the planner could not tell how much of the log the reported
confirmed index reflected, so it compared only the lengths.

**Fix.** A replica reports the index of its first unapplied command. The confirmed index never decreases within a history. So a replica
that has applied the backup's index, and has a lower confirmed index than the backup, lacks the backup's state.

**Cost.** One optional field in `ReplicaReport`. No stored format changes.

That left the case of a backup whose index lies in the uncommitted end of the log: see [abandoned-history-overrides-backup.md](abandoned-history-overrides-backup.md).

**Tests.** `ABackupIsPreferredToARestartedBlankShardWithALongerLog` and `ABackupIsPreferredToARestartedOldDiskWithALongerLog`.
`ARestartedReplicaThatIncludesTheBackupIsPreferred` checks the opposite case.
