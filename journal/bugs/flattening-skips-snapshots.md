# `volume flatten` ended without copying the snapshots of a moved volume

**Found by** a model that tested [the flattening of siblings](flattening-duplicates-snapshots.md) on real processes.

**Symptom.** After `volume flatten` without `--wait`, `flattening` turned false while the snapshots still inherited from the previous shard. No data was wrong.

- The volume was rolled back during the flattening. Nothing was copied.
- A `remove-shard` was already flattening the volume, and its snapshots inherited from another shard. Only the volume was copied. This case is a regression of the sibling fixes.

**Cause.** `start_flattenings` starts only the newest sibling, and `finish_flattening` then starts its base. No state records that the older ones are due.
A rollback dropped the newest map with its flattening. A removal's flattening has no base that inherits from another shard, but `start_flattenings` still counted that sibling as its base.

**Fix.** From format version 5 on, `start_flattenings` follows the base that a running flattening really has, and starts every sibling that this chain omits. That also covers an automatic flattening.
A flattening that is dropped with its map, by a rollback or a deletion, starts its base as a finished one does. Two flattenings can now have one base, so a base that is already flattened is not started again, which would copy it in full.

**Cost.** The snapshots are flattened beside the removal's copy of the volume, and may share no blocks with it. If two flattenings have one base, the later one may count that base's copies as differences.

**What remains.** `is_flattening` and the chain are still derived from the running flattening. Only `--wait` covers a volume that moves again, or a sibling whose flattening becomes a full one at depth 16.
Starting the base in that last case was rejected: it can happen in the middle of an export, which may already have handed that base's pin on.

**Tests.** `test_incomplete_flattening.py`, and `FlatteningContinuesAfterARollback` and `DeletionDuringAFlatteningDropsAllMaps` in `SnapshotTreeTest`. No test has two flattenings with one base.
