# Storage nodes sweep no orphans of a new shard without the cluster group

Found by a model that stopped the cluster group a few seconds after `metadata add-shards`, and overwrote a volume of the new shard. On 12 storage nodes
that were about 65% full, writes got `ENOSPC` after about 200 MiB. They succeeded again after the group's return. With a pause of 13 s or more before the outage, none failed.

**Cause.** A storage node refreshes its view every 10 s, and `Sweeper::sweep_shard` cannot call a shard that the view lacks. Deletions that the shard pushes still
arrive, but the fragments of rejected attempts stay until they fill the disks.

**Open.** A storage node could refresh its view when it stores the first fragment of an unknown shard, or `add-shards --wait` could wait for the views.

**Test.** `known_issues/test_sweep_of_new_shard.py`.
