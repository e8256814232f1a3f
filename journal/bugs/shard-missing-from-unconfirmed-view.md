# A restarted gateway refused an export on old or blank metadata

- **Found by:** seed 9400914 of the simulation, at commit e660660.
- **Symptom:** While the metadata nodes ran on blank disks, a restarted gateway refused a guest with "shard 2 does not exist".
- **Cause:** The cluster group serves views before the storage nodes confirm it, and a client took a shard's absence from such a
  view as final. An earlier fix distrusted only views without storage nodes, but one empty storage disk had joined. Old
  metadata disks from before the shard's creation had the same effect.
- **Fix:** A view says whether the cluster group is unconfirmed. A gateway's call to a shard that such a view lacks waits.
- **Rejected:** Asking for the group's history status. Gateways may not call that method, which the simulation would not have shown.
- **Tests:** `BlankClusterTest.RestartedGatewayWaitsForAShardThatBlankDisksLack` and `...OldDisksLack` fail without the fix.
  The seed passes with it, and its log is unchanged up to the refusal.
- **Cost:** One field of the view, which a leader of release 0.2.0 does not set. While the cluster group is unconfirmed, a
  handshake with a wrong shard number also waits.
