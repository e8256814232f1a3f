# Restarts of storage nodes during one shard's outage filled the cluster

Found by a model that restarted all storage nodes while an empty shard was down, and then overwrote a volume of another shard. The cluster was 40% full,
and no disk had been replaced. Writes got `ENOSPC`. They did not with `accept_data_loss = "yes"`, or if only 4 of 14 nodes restarted.

**Cause.** A restarted disk is unconfirmed until it has reconciled with every shard. Until then the destages and compactions
of all shards retain their sources, also those of a shard whose own comparison has found nothing missing.

**Fix.** When less than 0.75% is free, `SourceRetainer` asks such disks for their state. A disk counts as confirmed if it is no substitute, has lacked no fragment of any shard,
has reconciled with the asking shard, and waits only for shards that have been silent for 5 s. Confirming a disk for each shard at once was rejected:
only the silent shard may be able to tell that it is an old copy, so the sources stay for as long as they fit.
Releasing a quarter at a time kept the cluster at 0.75% free, and 400 MiB of overwrites took 75 to 161 s. So all go at once, until 15% is free.

**A second bug, found by reading.** A disk that lacked fragments of one shard forgot that after their repair. If another shard first answered later,
the cluster group confirmed the old copy, and the sources were released. The node now reports the finding in its first reconciled heartbeat.

**Cost.** Until the shard returns, the cluster fills up repeatedly, and writes then wait for a few seconds. Sources are released wrongly if over 3 disks are old copies that only
the silent shard could detect, and the space runs out. Such a copy is also undetected if no shard has written to the disk since it was made.

**Test.** `test_restarts_during_shard_outage.py`, and in `StorageNodeTest`: `RestartedDiskIsConfirmedOnlyForTheShardsThatAnswer`,
`DiskIsNotConfirmedDuringALongListing`, `DiskStaysAnOldCopyIfItsRepairPrecedesTheAnswerOfAnotherShard`.
