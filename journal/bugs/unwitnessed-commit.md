# A write was acknowledged before any witness knew of its commit

**Found by** four seeds of the simulation, and on real processes by a model testing the metadata.

**Symptom.** All metadata disks lost their last 100 ms, or 3 s in a partition, and the gateway stopped too. The writes of
that time vanished, and health was `ok`.

**Cause.** The leader published its position in the background. A storage node also confirmed a position that it had
accepted earlier, but not yet made durable.

**Fix.** A shard answers a commit once all but 3 of its responsive witnesses, and at least 4, have durably stored a position
that includes it. The response to an open waits for the last commit to its map too, because a gateway resolves its unanswered
commits from the opened map, and serves them. No stored format changes. The simulation no longer grants the witnesses a
second before it mounts old metadata disks.

Models testing and reading this fix found six more faults.

| Fault | Fix |
|---|---|
| An open waited for the last commit of any map, and a new leader for all earlier ones. | Each replica tracks the last commit of each map. The leader logs the witnessed position within 0.5 s, for its successors. |
| A discard waited for 4 storage hosts. | If fewer witnesses are up, a commit without data waits only for those. |
| A snapshot or another management change was acknowledged first, so a rollback undid it unnoticed. | It waits as a discard does. Waiting for 4 hosts kept a failed export or import from deleting its snapshot or volume in an outage. |
| In a partition all storage nodes soon counted as down, so a snapshot needed no witness. | A snapshot, rollback, resize, rename or change of protection waits for 4, as a write does. An export's temporary snapshot does not. |
| A change of the cluster group waited forever under a leader that was cut from the storage nodes, whose heartbeats other replicas forwarded. The simulation found it. | That leader transfers its leadership after 6 s, if a change waits. |
| A leader that had started while the cluster group was down knew no storage node, so its commits waited. | It asks the other replicas for the storage nodes. Those of 0.2.0 cannot answer, so it also transfers its leadership after 0.5 s. |

Since release 0.5.0 a discard waits for 4 witnesses after all, as do an attachment, a handover, the revocation of a client, a flattening and a
change of labels or limits. A discard that vanished returned old data to a guest, which is worse than a wait during an outage in which
no stored block can be read anyway.

**What remains.** With fewer than 4 witnesses up, also in a partition, a creation, a deletion, a detachment or a
change of the cluster group is acknowledged although no confirmation must learn of it. If all metadata disks roll back before
the storage nodes return, the change vanishes unnoticed. No guest's data is affected, because a write waits for its position.

No detection is possible. After such a run, every disk holds what it would hold after a power loss at the time of the copy, from which the
cluster must start. The only fix is not to acknowledge. Two attempts did that for all management changes. In the second, 8 cluster tests failed:
a waiting creation keeps its name locked, so a failed import left its volume behind, a failed export could not finish the deletion of its snapshot, and
a renamed volume could not be deleted. A complete fix needs a flag in the requests of these three commands, with which an import or an export
declines the wait, and the deferred wait of a rename for creations and deletions.

Writes [wait for the cluster group](restart-without-cluster-group.md) if it is down while all replicas of their shard restart at once.

**Rejected.** Evidence in the appends is written before the commit. It cannot tell a lost commit from one that was never
sent, so every power loss under load would halt the cluster.

**Tests.** `RollbackWitnessesTest`, `RemoteShardWitnessesTest`, `test_unwitnessed_rollback.py` and `test_absent_witnesses.py`.
`RollbackWitnessesTest.ARollbackOfAllMetadataDisksUndoesACreationWithoutAnyWitness` shows what remains, which is a limit of the
manual's fault model.

**Cost.** Before [format version 4](../parallel-witnesses.md), every write has a third serial disk write. In runs of 2 s on a loaded machine, the median at queue depth 1
rose from 2.5 ms to between 5 and 7 ms. So does each management change. The open of a volume
whose last write may be unwitnessed needs 4 storage hosts. After storage hosts fail, commands wait until they count as down, and discards until 4 hosts run.
With fewer than 4 hosts, a snapshot, rollback, resize, rename or change of protection is applied, but its command times out.
