# `volume usage` failed for a clone whose parent a recovery had lost

**Found by** a model that read the code.

**Symptom.** The command failed with "the parent of map 1.3 is lost", until a worker had measured the clone's last write.

**Cause.** The command scans the changed versions itself, and only the workers' jobs passed over lost parts of a map.

**Fix.** After such an error, the command repeats the scan as a worker does. Blocks whose location is lost count as shared.

**Test.** `SecondRecoveryTest.UsageOfASeveredCloneCountsItsOwnBlocks`.
