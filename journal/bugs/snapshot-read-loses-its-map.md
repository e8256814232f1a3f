# A diff, an export or a backup failed when its snapshot's shard was removed

Found by simulation seed 912019168 of 0.4.0, and for exports and backups by two models that tested that release.

**Symptom.** `map 5 does not exist in shard 1`, although the snapshot existed. In the seed, a diff began at 8.7 s, during faults. Its volume left the
removed shard at 12.4 s, and the diff failed at 14.7 s.

**Cause.** All three loaded the snapshot's map once. A move gives the snapshot another map, and the flattening of that one drops the first.

**Fix.** `MovableSnapshot` looks the snapshot up again after `kNotFound`, and repeats the step if it has the same origin and another map. A comparison updates both of its snapshots.

**Cost.** One more lookup at the start. A comparison that continues during the flattening may report unchanged blocks as changed.

**Tests.** `moving_snapshot_test.cc`.
