# Restarts of storage nodes during one shard's outage fill the cluster

Found by a model that restarted all storage nodes while an empty shard was down, and then overwrote a volume of another shard. The cluster was 40% full,
and no disk had been replaced. Writes got `ENOSPC`. They did not with `accept_data_loss = "yes"`, or if only 4 of 14 nodes restarted.

**Cause.** A restarted disk is unconfirmed until it has reconciled with every shard. Until then the destages and compactions
of all shards retain their sources, also those of a shard whose own comparison has found nothing missing.

**Open, after a fix was undone.** Commits 03004270 and 2115923c released the sources below 0.75% of free space, if the disks had lacked no fragment and waited only for
shards that had been silent for 5 s. The test passed, with writes that paused for seconds whenever the cluster filled up. But the silent shard may be the only one that can tell
that a disk is an old copy. With over 3 such disks, the rule deletes the only data that the returning originals could supply. A refused write is the lesser bug.

**No evidence from the cluster group is exact.** Writes do not need that group. Take one run with plain restarts, and one in which the silent shard and four storage nodes
first lose their links to the group, then commit a write, and the four restart on copies from before that write. Every running node has the same inputs in both.
These options were compared on paper:

| Option | Verdict |
|---|---|
| Heartbeats carry a write counter, and a disk that has reached the last one is confirmed. | It deletes needed data in the second run. The counters would also have to be logged every second, because a power loss is the usual trigger. |
| A node that stops cleanly leaves a token on its disk and in the group's log. | It does not cover a crash or a power loss. A restarted node also serves before it can use the token up. |
| Release the sources that were written after the restarts. | It would bound the retained data by the live data. But if only four disks are old copies, such a source can be the only one with 8 fragments. |
| Move data only onto the disks that its source is on. | The source is then provably useless, so this is safe. But a chunk has many sources, and cleaning would have to group them by placement. Not built. |

**No rule for sources can keep writes going.** A source from before the restarts is needed if the originals return, while any of its blocks lives. Cleaning moves nearly all of them, so the live data
is stored twice, which exceeds any cluster that is over half full. The test's 11 hosts already release every later source, and fill up at 40%. A token that nodes log once a shard is down
would be exact, but covers no power loss from which the shard does not return.

**The error is fixed.** The space returns with the shard, so `ENOSPC` was a wrong answer. While over 3 running disks are provisional without a substitution, writes without space wait, as in an outage of
storage nodes. A cluster that is really full then reports that only after the shard's return.

**A second bug, found by reading, is fixed.** A disk that lacked fragments of one shard forgot that after their repair. If another shard first answered later,
the cluster group confirmed the old copy, and the sources were released. The node now reports the finding in its first reconciled heartbeat.

**Test.** `RestartsInShardOutageTest`, `known_issues/test_restarts_during_shard_outage.py`, and `StorageNodeTest.DiskStaysAnOldCopyIfItsRepairPrecedesTheAnswerOfAnotherShard`.
