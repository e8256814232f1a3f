# A shard's former members released the parent of a live clone

**Found by** a model testing the recovery commands on real processes.

**Symptom.** A clone was deleted, and its shard's nodes died before they had sent the unpin. A restore on other nodes brought the
clone back. When the old nodes started again, its inherited blocks gave `EIO` for good.

**Cause.** The old replicas elected a leader, whose unpin loop did not check that its history was current.

**Fix.** Before each round of unpins, the leader requires a confirmed history, commits an empty command, and waits until the witnesses
have stored that position. They refuse it after a recovery, so this also stops a leader that was only paused.

The leader's other calls were read: deletions carry a claim, and the rest are queries.

**Tests.** `SecondRecoveryTest.*FormerMembersReleaseNoParent`.

**Cost.** One log entry for each round of unpins. With fewer than 4 storage hosts, a parent in another shard is not released.

**What remains.** The request names no generation. One that is already in flight, and is delayed for a whole recovery, would still apply.
Nobody has reproduced that.
