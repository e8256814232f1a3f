# A volume that was open during its flattening still needed its former parent's shard

Found by a model that read the lookup code. A clone in shard 1 of a snapshot in shard 2 was flattened while a client was connected.
Shard 2 then lost its quorum, and reads of the clone hung. After a restart of the gateway they needed only shard 1.

**Cause.** The end of a flattening does not reach the holder. Its `MapView` keeps the former parent until it reloads a range or its root, and
a map that had no range gives it no reason to. The lookup then loads the former parent, and that call is retried without a deadline.

**Fix.** While a lookup or a retry waits for an ancestor's shard, each view of the chain loads its header every 0.5 s. A changed parent cancels the wait
(`MapView::run_until_flattened`). A deadline on the call was rejected, because a shard that is slower than the deadline would never answer a read.

**Cost.** The first such read takes 0.5 s.

**Test.** `test_read_after_flattening.py`.
