# A blank replica discarded the real log while it caught up

**Found by** simulation seed 9500362 at 203bbba. No release has [provisional groups](blank-cluster.md).

**Symptom.** After `declare-lost`, a replica logged `raft_history_abandoned` without end, and never voted again.

**Cause.** A restarted leader sent its log from the first entry. After the first message, the follower's state was still
provisional, and its configuration lacked that leader, whose own disk had been replaced. It took the second message for
that of another cluster, and emptied itself. The seed's messages had 1 KiB. With the default of 512 KiB, the first one
normally reaches beyond the formation.

**Fix.** A replica whose first entries came from an established leader is not provisional while it recovers. A restart
forgets this, which costs one more discard.

**Test.** `BlankClusterTest.ReplicaKeepsTheFirstEntriesOfTheRealGroup`.
