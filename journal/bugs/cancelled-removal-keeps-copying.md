# A cancelled removal of a shard finished its flattenings

**Found by** a model testing release 0.4.0: the removal of a shard with 20 clones filled a cluster to 3% free, and `add-shards` stopped no copy.

**Cause.** A flattening did not record why it ran, and it set the map's chain depth to 0 at its start, so it could not be undone.

**Fix.** From format version 5 on, it records the removed shard, unless `volume flatten` or the chain depth also needs it. The depth falls at its end. A leader with such flattenings asks the cluster group
every 2 s whether that shard is still removed, and otherwise cancels them. A message from the cluster group instead would be lost at a leader change, and could be overtaken by a late start.

The copied blocks stay valid, as when a partial flattening becomes a full one. If finishing a moved volume's copy saves space, the shard starts it again by itself.

**Cost.** A clone keeps the blocks that were already copied. Each leader scans its maps every 2 s.

**Tests.** `test_cancelled_removal_stops_its_flattenings` and `SnapshotTreeTest`.
