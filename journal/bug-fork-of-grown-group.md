# Three old disks halted a grown group

**Found by** a model testing the metadata service.

**Symptom.** After `rebalance --replicas 7`, the first three nodes returned on copies from the time of 3 replicas. All
groups halted with a conflict.

**Cause.** The copies were all members of their configuration, so they won a recovery election. They cannot know better.

**Fix.** A replica loads the report of an unknown member before it answers its request. If both have committed different
entries, the other has the newer layout, and it holds this replica's last confirmed entry, this replica empties its log.
It keeps its id, so that a recovery election needs no `declare-lost`, and it ignores members with the
old layout. At first it forgot that at a restart, and then spread the fork's halt to the intact majority, as a model testing
the core showed. The hard state now has `min_target_version`. A change of members also starts a timeline, because the witnesses would confirm the fork of an idle shard.

An unconfirmed history also forgets no term. A fork used to overwrite a current disk unseen after 256 elections.

**Cost.** One round trip for the first request of an unknown leader.

**Tests.** `test_abandoned_forks.py`, `GrownGroupTest`, `GrowthAdvancesThePositionOfAnIdleShard`,
`UnconfirmedForkDetectsItsConflictAfterAnyNumberOfTerms`.

**Limit.** A fork that old witnesses have confirmed still forgets its conflict after 256 terms.
