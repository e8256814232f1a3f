# Storage nodes swept no orphans of a new shard without the cluster group

Found by a model that stopped the cluster group a few seconds after `metadata add-shards`, and overwrote a volume of the new shard. On 12 storage nodes
that were about 65% full, writes got `ENOSPC` after about 200 MiB. They succeeded again after the group's return. With a pause of 13 s or more before the outage, none failed.

**Cause.** A storage node refreshes its view every 10 s, and `Sweeper::sweep_shard` cannot call a shard that the view lacks. Deletions that the shard pushes still
arrive, but the fragments of rejected attempts stay until they fill the disks.

**Fix.** A node that has stored a fragment of an unknown shard refreshes its view before its next heartbeat. The window is now one heartbeat interval after that fragment.

**Test.** `test_sweep_of_new_shard.py`.
