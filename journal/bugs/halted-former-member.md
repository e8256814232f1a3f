# The halted replica of a former member kept a recovery from finishing

- **Found by:** seed 5207550 of the simulation, at commit 769a0e2.
- **Symptom:** `force-quorum` failed three times, because an intact shard never confirmed its history.
- **Cause:** A leader does not serve while any replica of its process has a conflict. This leader's node still had a replica of
  a group that had removed it. That replica had halted, and no message of the new generation reached it.
- **Fix:** A former member ends its halt once the group's layout has a later generation. It keeps its log, so its state is the
  same as after a restart.
- **Test:** `ReplicaRemovalTest.HaltedReplicaOfAFormerMemberBlocksNoGroupAfterARecovery`.
