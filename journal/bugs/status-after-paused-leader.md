# `status` overstates the tolerated failures after a pause of the cluster group's leader

**Open.** **Found by** a model, with seed 22010983 of the simulation at a91e8557.

**Symptom.** `status` reported no problem and 3 tolerated failures, 13 s after a storage node had restarted on an old disk. Without 3 other nodes, reads waited.

**Cause.** The leader of the cluster group was paused for 14 s. The other replicas had no quorum, so it resumed in the same term, and the storage node could not register meanwhile.
`Liveness` counts the leader's timer ticks, so that a pause declares no healthy node down. The leader therefore still reported the node as up and reconciled, and answered `status`
0.4 s after the pause. The error lasts until the node registers or times out, which takes 3 s up to 100 nodes. Release 0.4.0 counts time in the same way.
`safe-to-stop` and maintenance wait for a new heartbeat from each node, which `status` does not.

**Not tried.** Both of these are incomplete or costly:

- After a late tick, the leader marks all nodes as unconfirmed, as a new leader does. A query can precede that tick, and a heartbeat that was queued during the pause would confirm a node that has failed since.
- `status` waits for new heartbeats too. Each call would take up to a heartbeat interval longer.

**Test.** `KnownIssueTest.StatusCountsAStorageNodeThatFailedWhileTheLeaderWasPaused`, an expected failure. It also shows that the count is right 5 s later.
