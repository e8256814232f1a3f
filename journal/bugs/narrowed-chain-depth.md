# A volume that was never cloned got a chain depth

**Found by** simulation seeds 9500129, 9502306 and 9507227 at 203bbba. No release has partial flattenings.

**Symptom.** A volume with a snapshot, and without a rollback, showed a `chain_depth` of 1.

**Cause.** Its ranges had narrowed twice, which does not count. A partial flattening skipped the middle map, and set the
depth to that of the base plus 1.

**Fix.** The depth stays if it equals that of the base, and the base has wider ranges.

**Test.** `DestageTest.PartialFlatteningAcrossTwoNarrowingsKeepsTheChainDepth`.
