# Without the cluster group, cleaning does not start

Found by a model that overwrote a volume in a working shard while the cluster group had no quorum. The cluster was 40% full. Writes got
`ENOSPC` once garbage had taken the free space, and succeeded again a few seconds after the group's return.

**Cause.** A shard takes the free space from its cluster view, which is frozen. `WriteActivity` corrects that figure only by the shard's growth during the
last `kSpaceReportAge`, so `estimate_free_fraction` stays high, and no victim reaches the minimum score. The gateway learns the true space from the
storage nodes' replies.

**Open.** The correction could cover all growth since the last view, or the witnesses' replies could carry the space.

**Test.** `known_issues/test_cleaning_without_cluster_group.py`.
