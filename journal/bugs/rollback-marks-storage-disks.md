# A brief start on old metadata disks made all storage disks unconfirmed

Found by a model testing the metadata, on real processes. After the current disks had returned, a drain did not finish, and overwrites
got `ENOSPC` in a half-empty cluster.

**Cause.** A rolled-back shard listed its references to the storage nodes. They lacked the fragments that had been deleted since, and
reported that their disks might be old copies. Every job then retained its sources for 7 days. Conversely, a disk that was an old copy
could pass against such a list.

**Fix.** A shard lists its references only once its history is confirmed.

**Tests.** `MetadataRollbackTest.OldDisksDoNotMakeStorageDisksUnconfirmed` and `test_retention_after_rollback.py`.

**Cost.** A storage node that starts while a shard is halted counts as reconciling until that shard serves, as with a shard without a leader.
`dev up`, `node wait` and `cluster wait` accept such a node meanwhile. The first version of the fix lacked that, and `dev up` hung on a rollback.
