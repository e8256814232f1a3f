# A shard's removal ends a running `volume flatten` early (open)

**Found by** a model that tested [the fix of skipped snapshots](flattening-skips-snapshots.md) on real processes. The bug precedes that fix.

**Symptom.** A volume and two snapshots each inherited 1 MiB from a different shard. `volume flatten` was followed by the removal of the newer snapshot's shard.
`flattening` then became false with 2 of 3 MiB copied, and the older snapshot still depended on its previous shard.

**Cause.** No state records that the older siblings are due. The removal starts the middle sibling without a base, because the older one inherits from another shard.
Its end therefore starts nothing, and the end of the volume's flattening finds its base already started.

**Fix.** None was tried. `--wait` repeats the request until no map inherits from a previous shard. An automatic flattening that starts in a middle sibling should have the same effect, which was not tested.

**Test.** `tests/integration/known_issues/test_flattening_before_removal.py`, an expected failure.
