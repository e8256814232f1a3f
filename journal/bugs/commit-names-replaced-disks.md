# A late commit replaced an intact block by one with 7 fragments

[Incarnations](../incarnations.md) have since replaced the timers of this fix.

**Found by** a model testing the data path on real processes.

**Symptom.** A gateway's link to the metadata dropped packets for 5 s during an overwrite. Three disks were replaced and repaired,
`status` again tolerated three failures, and one more host died. The commit then applied, and the gateway stopped before it could
[rewrite the block](delayed-commit.md). Neither the old nor the new data was readable.

**Cause.** Repair does not see an uncommitted object. The shard checked a commit only for retired nodes, and the gateway repeated the
commit of a segment without verifying it.

**Fix.** Before it proposes a commit, the leader sets the epoch to 0 for each map whose new data is on a replaced disk, or on a down
node that is drained. Replicas and gateways of every release handle the resulting `FENCED`, so this needs no new format. Any other
down node is repaired only after 30 s, and the gateway now verifies a segment whose commit is 20 s old.

**Rejected.** A refusal for any down node stops writes while only heartbeats fail. A verification of segments after 4 s would add
11 reads for each write to an overload, and end leases if those are late.

**What remains.** A disk that is rolled back keeps its identity, and takes new writes, so the leader cannot tell that a commit
predates the rollback. Three such disks, a fourth failure and a stop of the gateway, all before the first verification, still lose the
block. Incarnations fixed that: see `DelayedCommitTest.ACommitJustAfterARollbackOfItsDisksDestroysNoBlock`.

**Tests.** `ACommitThatNamesReplacedDisksDestroysNoBlock` and `ACommitThatOutlastsARollbackOfItsDisksDestroysNoBlock`.

**Cost.** The leader looks up 11 nodes for each map of a commit.
