# An old replica of the cluster group was preferred to a later backup

Suspected by a model reading the planner, and reproduced by another in a simulated cluster.

**Symptom.** On old metadata disks, `force-quorum --backup` took the shards from the backup, but the cluster group from the disks. A backed-up
schedule vanished.

**Cause.** For the cluster group, the planner compared only generations.

**Fix.** The index of any group's backup is its position minus its offset, so `lacks_backup_state` serves all groups. For the cluster group it
selects only the source: whether the group needs a recovery still depends on its replicas and its leader.

**Tests.** `ALaterBackupOfTheSameGenerationIsPreferred`, with and without a quorum.
