# Retained sources caused `ENOSPC` and long drains

Found by models testing the fixes of retained sources.

| Cause | Fix | Test |
|---|---|---|
| An original disk that returned after a late mount was unconfirmed for 7 days. | It starts no period if it has more referenced fragments than the other disks of its name. | `LateMountTest`, `test_overwrites_continue_after_the_original_disks_return` |
| Nothing could end a running node's wait for its sources. | `accept_data_loss` releases the sources on draining nodes. | `DrainFinishesOnceTheLossIsAccepted` |
| An automatic rebalance took a fourth unconfirmed disk, and so freed nothing. | It takes none, unless the loss is accepted. | `AutomaticRebalanceRetainsNoSources` |

All failed before the fix. The simulation no longer exempts a drain that waits for sources. Its seeds with a drain confirm
disks after 40 s instead.

**Cost.** The registration of a returning disk first asks every shard. If one does not answer, the disk is unconfirmed.

**Replacing the sources by copies** was considered when [source repair](unrepaired-sources.md#further-failures-during-the-7-days) was built, and not tried. A chunk with 8
fragments on confirmed disks survives the return without its other sources, so a drain could finish, and dead blocks could go. But after the return it
would tolerate no failure, where an intact source tolerates three. It also needs confirmed disks, which the worst case lacks.

**Writes cannot be kept going.** While its blocks live, a source from before the exchanges is the only copy that the returning originals can complete. Cleaning moves nearly every block, so
a cluster that is over half full must either refuse writes or delete such a source. **A drain could move the sources**, but a segment's fragment has no second name, and the records of
all chunks and shards that inherit the source would have to change together. That was not tried. `DrainFinishesBeforeDisksAreConfirmed` and `DrainFinishesBesideCopiesForDegradedSources` show the waits.

**What remains.** A disk that returns after most of its fragments were rebuilt looks like a stale file below a mount point,
and stays unconfirmed. Recent replacements also [reduce the writable space](writable-bytes-after-replacements.md).
