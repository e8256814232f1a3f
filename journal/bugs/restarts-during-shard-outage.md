# Restarts of storage nodes during one shard's outage fill the cluster

Found by a model that restarted all storage nodes while an empty shard was down, and then overwrote a volume of another shard. The cluster was 40% full,
and no disk had been replaced. Writes got `ENOSPC`. They did not with `accept_data_loss = "yes"`, or if only 4 of 14 nodes restarted.

**Cause.** A restarted disk is unconfirmed until it has reconciled with every shard. Until then the destages and compactions
of all shards retain their sources, also those of a shard whose own comparison has found nothing missing.

**Open, after a fix was undone.** Commits 03004270 and 2115923c released the sources below 0.75% of free space, if the disks had lacked no fragment and waited only for
shards that had been silent for 5 s. The test passed, with writes that paused for seconds whenever the cluster filled up. But the silent shard may be the only one that can tell
that a disk is an old copy. With over 3 such disks, the rule deletes the only data that the returning originals could supply. A refused write is the lesser bug.
A safe fix needs evidence that does not come from a shard, such as a write counter of each disk that the cluster group logs.

**A second bug, found by reading, is fixed.** A disk that lacked fragments of one shard forgot that after their repair. If another shard first answered later,
the cluster group confirmed the old copy, and the sources were released. The node now reports the finding in its first reconciled heartbeat.

**Test.** `known_issues/test_restarts_during_shard_outage.py`, and `StorageNodeTest.DiskStaysAnOldCopyIfItsRepairPrecedesTheAnswerOfAnotherShard`.
