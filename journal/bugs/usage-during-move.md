# Usage listed a snapshot that never existed, and missed a moving volume

**Found by** models checking releases 0.3.0 and 0.4.0.

**Symptom.** A volume of over 128 GiB listed a deleted snapshot. A listing of all rows omitted or repeated a volume that moved meanwhile, and
25 of 150 `volume usage NAME` failed during moves.

**Cause.** The version in which a narrowing leaves its map was listed like any other that only a child retains. The listing visited the shards
without comparing the last move, and the scan of one volume followed no redirect after its first request.

**Fix.** The shard marks the child of that version, and counts all of its blocks for the child. The listing merges the row into its successor, as it does for
a move. The row stays in the response, because it carries the link to the map's own parent. The listing repeats if a move has
overlapped it, and the scan repeats in the new shard.

**Cost.** `used_bytes` of a narrowed volume includes the overwritten blocks of that version until it is flattened. A listing of all rows waits for an unfinished move.

**What failed.** A mark on the version's own row was not enough: after a move, a listing of one volume finds the earlier maps from their children.

**Tests.** `PartialFlattenTest.UsageOfANarrowedVolumeListsNoDeletedSnapshot`, `NarrowedMoveTest`, `MovedVolumeTest.UsageListsAMovingVolumeOnce`.
