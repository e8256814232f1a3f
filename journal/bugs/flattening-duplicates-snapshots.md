# Flattening stored each snapshot of a moved volume in full

**Found by** two models testing release 0.4.0.

**Symptom.** 8 MiB with 10 snapshots took 88 MiB after `remove-shard`, if rollbacks or moves lay between the snapshots. 4 MiB with 40 snapshots took 150 MiB after a second removal.

**Cause.** A move gives each snapshot a map, and a flattening copies only its difference from an older sibling. The only proof that two maps belonged to one volume was a common parent map.

**Fix.** From format version 5 on, an export lists the maps in the order of their snapshots, and each imported map records the first of its import. The parents may then differ.
An earlier analysis feared that a base could map blocks that its child has never mapped, as after a rollback. But a lookup attributes a hole to the last ancestor, so the flattening
already writes zero entries there. It ends at the child's size, so a larger base is refused.

**The first fix gave wrong data**, which another model found: it compared the sizes of the maps, but a snapshot can be smaller than its map. After a rollback to it, an automatic partial flattening
chose the larger sibling as its base, and ended before the zero entries that had hidden that base's upper range. A resize then showed the range. Until then, sizes had never fallen along a chain of parents.
An import now keeps that true: a snapshot that is smaller than its predecessor starts new siblings, and so gets a full copy. `test_growth_after_sibling_flattening.py` shows it.

**It also filled a cluster.** A removal continued through the siblings that inherit from other shards, for which it had reserved nothing. It now skips them.

The last flattening of a group now also lowers the chain depth of the others. They would otherwise keep the depth of their former ancestors, and soon be copied in full for it.

**Cost.** The removal's estimate of its copies still counts such snapshots in full, so it may refuse a removal that would fit. Maps that were imported before version 5 keep the old rule.

**Tests.** `test_moved_snapshots.py`, and `SnapshotTreeTest`, which compares every block of a tree of snapshots after three removals.
