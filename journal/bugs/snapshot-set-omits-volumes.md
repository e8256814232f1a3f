# A run omitted the volumes of a group that changed

- **Found by:** a model testing volume management.
- **Symptom:** When one disk of a VM was deleted during a run, the other got no snapshot. After a
  leader change nothing reported it. The audit found the same for a rename, the trash, the deletion
  of a group, and a retry of `POST /v1/snapshots`.
- **Cause:** Groups were captured by name, and excluded from their shards' requests. One stale name
  failed the group. A successor computed other groups, and got the shard's recorded response for the
  first ones.
- **Fix:** Commands and schedules share `SnapshotSet`. It identifies the members, and after a
  failure reloads their names and drops the deleted ones. A shard returns the volumes that it
  excluded, and a successor takes those that are in none of its groups.
- **Test:** `GroupSnapshotsTest.RunTakesRemainingAndRenamedMembers`,
  `NextLeaderTakesVolumesOfDeletedGroup` and `RetryTakesVolumesOfDeletedGroups`.
- **Cost:** The case of a successor needs format version 3.
