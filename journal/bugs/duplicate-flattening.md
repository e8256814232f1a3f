# Each leader change started another copy of a flattening

**Found by** a model testing large volumes, on release 0.2.0.

**Symptom.** A rolling restart of the metadata nodes during a flattening of 11 GiB used all 28 GiB of free space.

**Cause.** Claims exist only in the leader's memory. A new leader assigned the map again, and the earlier job
learned of that only at its edit, after a whole range. A worker whose claim had expired continued likewise.

**Fix.** Polls describe the running flattenings and compactions. A leader without a claim for one adopts it, or
cancels it if another job has that work. A new leader waits 5 s for those polls before it assigns a flattening
that was already in progress. Cancelling all unknown jobs would have been simpler, but repeated elections could then starve a long job.

**Tests.** `JobRedundancyTest.LeaderChangesStartNoFurtherCopy` counted 6,644 puts for a copy of 2,816 without the fix.
`JobPollerTest` and `JobAdoptionTest` cover the cancellation.

**Cost.** After an election, a flattening without a worker resumes 5 s later. Workers and leaders of 0.2.0 ignore the new fields.
