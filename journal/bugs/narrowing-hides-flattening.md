# A narrowing hides a flattening that has just started (open)

**Found by** simulation seed 22004352 at a91e8557.

**Symptom.** The wait for a flattening ended about 30 ms after the request, and the moved volume still had a `chain_depth` of 2.

**Cause.** `plan_narrowings` skips a map that is being flattened, but reads the applied state, and `resize_ranges` does not repeat that check.
The leader proposed a narrowing while the flattening's entry was in flight. The volume then continued in a child of the map that was being flattened.
`list_inheriting_maps` omits such a parent unless a snapshot leads to it, so `is_flattening` and `has_earlier_maps` were false. The parent's flattening is not cancelled.

**Fix.** None was tried. `resize_ranges` could refuse to narrow a map that is being flattened. That changes the result of a log entry, and so needs a format version.

**Test.** `ShardFlattenStepTest.VolumeReportsAFlatteningThatPrecedesANarrowing`, an expected failure.
