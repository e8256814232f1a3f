# After a narrowing, a write with 7 fragments was acknowledged

**Found by** a model testing the data path on real processes.

**Symptom.** While the response to a commit was late, four storage nodes died and the volume's ranges narrowed. The verification failed,
but the write was acknowledged, and its read gave `EIO`.

**Cause.** The [rewrite](delayed-commit.md) took an entry in the parent map for that of another write.

**Fix.** It compares only the object and the offset. A committed write hides every older entry, so no other ancestor's can match.

**Test.** `RangeSizingTest.AWriteThatLostFragmentsIsStoredAgainAfterANarrowing`.
