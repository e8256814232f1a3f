# `volume flatten` ends without copying the snapshots of a moved volume (open)

**Found by** a model that tested [the flattening of siblings](flattening-duplicates-snapshots.md) on real processes.

**Symptom.** After `volume flatten` without `--wait`, `flattening` turned false while the snapshots still inherited from the previous shard. No data was wrong.

- The volume was rolled back during the flattening. Nothing was copied.
- A `remove-shard` was already flattening the volume, and its snapshots inherited from another shard. Only the volume was copied. This case is a regression of the sibling fixes.

**Cause.** `start_flattenings` starts only the newest sibling, and `finish_flattening` then starts its base. No state records that the older ones are due.
A rollback drops the newest map with its flattening. A removal's flattening has no base that inherits from another shard, but `start_flattenings` still counts that sibling as its base.

**Fix.** None was tried. `--wait` repeats the request until no map inherits from a previous shard.

**Test.** `tests/integration/known_issues/test_incomplete_flattening.py`, two expected failures.
