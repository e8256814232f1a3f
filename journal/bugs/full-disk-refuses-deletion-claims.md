# A full disk never deleted its garbage

**Found by** a model, with seed 354 of the simulation at 05e1bc7e.

**Symptom.** After all volumes were deleted, one storage node with a disk of 2 MiB kept 1.7 MB for 120 s, and logged nothing.

**Cause.** A node stores the shard's history position before it executes a garbage verdict. The deletion may use the reserve for deletions, but that record could not.
Witness records had taken the space above the reserve, and the log cleaner freed none: no zone was empty, and its budget was 160 bytes less than a zone.

**Fix.** The position may use that reserve if the verdict names a stored fragment. The seed passes with this change on the same schedule.

**Test.** `TransientFaultTest.OnlyAClaimWithStoredGarbageUsesTheReserveForDeletions`.

**Cost.** A deletion can take two pages of the reserve instead of one.

**Not changed.** The cleaner copied nothing, although its sparse zones had 143 KB of garbage. Inferred: its first group of extents exceeded the budget, and it tries no smaller one.
Until a deletion frees space, such a node refuses witness records.
