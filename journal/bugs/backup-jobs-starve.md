# Some volumes never got a backup

**Found by** models, with a mock S3 server. Each case let one kind of job keep the workers' slots, or its volume's turn.

| Trigger | Cause | Fix | Test in `ScheduledBackupTest` |
|---|---|---|---|
| A backlog | Jobs went by ascending volume ID. | Each queue continues after the volume that it assigned last. | `BacklogStarvesNoVolume` |
| A schedule with a bandwidth limit | Its jobs held all slots while they waited. | It gets at most half of a worker's slots. | `LimitedScheduleLeavesSlotsToAnother` |
| One worker with an old access key | It polled first after each delay. | The others have 3 s to take the job. | `FailedJobGoesToAnotherWorker` |
| A shard without a quorum | Its jobs held their slots for 5 minutes each. | A queue whose load fails assigns nothing, and cancels its jobs. | `UnavailableShardReleasesItsSlots` |
| A restored schedule repeated a run | The repository refused the second snapshot of that name, and its successors waited. | The job keeps the existing backup. | `BackupOfAnotherSnapshotWithTheNameBlocksNoLaterOne` |

A job that was running when reclamation became suspended is now cancelled, and starts again without expiring anything.

**Cost.** A limited schedule backs up half as many small volumes at once.
