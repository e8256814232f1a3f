# A storage node skipped a shard that its first view lacked

- **Found by:** seed 5209283 of the simulation, at commit 769a0e2.
- **Symptom:** After a node returned on an old disk, four of its fragments stayed missing, and the health was `ok`.
- **Cause:** The node took every shard that its first view lacked for a new one, which gets only the routine pass after 15 to
  30 minutes. In the seed, that view came from a cluster on blank disks, with 3 of the 4 shards. The fix for
  [blank clusters](blank-cluster.md) ignores such a view, but not one from old disks of the same cluster.
- **Fix:** After each registration, the node loads a new view, and reconciles with all of its shards.
- **Test:** `StorageNodeTest.ReconcilesWithAShardThatTheViewAtItsRegistrationLacked`.
- **Cost:** One more request to the cluster group for each registration.
