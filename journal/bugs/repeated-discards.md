# Repeated discards between snapshots filled the cluster with map pages

Found by a model testing the gateway (gateway 7): 1,000 discards of a volume, each followed by a snapshot, took 119 MiB.

**Cause.** A merge cuts the entries of all versions at each boundary, and kept one zero entry for each snapshot above each old entry.

**Fix.** Of consecutive zero entries for the same blocks, only the oldest stays. It is in the same run, so each version reads as before. Differences
already ignore the versions of zeros.

**Test.** `SpaceTest.RepeatedDiscardsOfFreeSpaceTakeNoSpace`.
