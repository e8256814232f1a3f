# Without the cluster group, cleaning did not start

Found by a model that overwrote a volume in a working shard while the cluster group had no quorum. The cluster was 40% full. Writes got
`ENOSPC` once garbage had taken the free space, and succeeded again a few seconds after the group's return.

**Cause.** A shard took the free space only from its cluster view, which was frozen, so no victim reached the minimum score.
The gateway learned the true space from the storage nodes' replies.

**Fix.** After 3 s without a view, the shard's leader asks up to 64 storage nodes a second for their space (`SpaceProbe`, method `GetDiskState`).
Extrapolating the shard's own growth was rejected: it misses the other shards' writes, and its error grows with the outage.

The same outage freezes the sum of the live bytes, so gateways apply the live limit to the used bytes, garbage included. While the view is
stale, cleaning therefore counts only the space below that limit as free.

**Cost.** During the outage, cleaning copies more, because garbage cannot occupy the reserve for repair. Storage nodes before 0.5.0 do not answer the probe.

**Test.** `test_cleaning_without_cluster_group.py`, and `test_live_limit_during_shard_outage.py` for the limit.
