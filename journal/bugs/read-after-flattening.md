# A volume that was open during its flattening still needs its former parent's shard

Found by a model that read the lookup code. A clone in shard 1 of a snapshot in shard 2 was flattened while a client was connected.
Shard 2 then lost its quorum, and reads of the clone hung. After a restart of the gateway they needed only shard 1.

**Cause.** The end of a flattening does not reach the holder. Its `MapView` keeps the former parent until it reloads a range or its root, and
a map that had no range gives it no reason to. The lookup then loads the former parent, and that call is retried without a deadline.

**Open.** A deadline on the calls to an ancestor's shard would let `prepare_retry` reload the view's own root.

**Test.** `known_issues/test_read_after_flattening.py`.
