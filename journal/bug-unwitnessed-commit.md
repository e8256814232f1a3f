# A write was acknowledged before any witness knew of its commit

**Found by** four seeds of the simulation, and on real processes by a model testing the metadata.

**Symptom.** All metadata disks lost their last 100 ms, or 3 s in a partition, and the gateway stopped too. The writes of
that time vanished, and health was `ok`.

**Cause.** The leader published its position in the background. A storage node also confirmed a position that it had
accepted earlier, but not yet made durable.

**Fix.** A shard answers a commit once all but 3 of its responsive witnesses, and at least 4, have durably stored a position
that includes it. The response to an open waits for the shard's last commit too, because a gateway resolves its unanswered
commits from the opened map, and serves them. No format or message changes. The simulation no longer grants the witnesses a
second before it mounts old metadata disks.

**Rejected.** Evidence in the appends is written before the commit. It cannot tell a lost commit from one that was never
sent, so every power loss under load would halt the cluster.

**Tests.** `RollbackWitnessesTest.APowerLossAtTheAcknowledgementLeavesEvidenceOfTheCommit`,
`RollbackWitnessesTest.ANewHolderDoesNotServeAnUnwitnessedCommit` and `test_unwitnessed_rollback.py`.

**Cost.** Every write has a third serial disk write. In runs of 2 s on a loaded machine, the median at queue depth 1
rose from 2.5 ms to between 5 and 7 ms. Discards and write-zeroes need 4 storage hosts, and so does the first
open after a commit or a change of leader.
