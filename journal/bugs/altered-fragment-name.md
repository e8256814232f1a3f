# A fragment with an altered name was never deleted

Found by the simulation (seeds 5312838 and 5313094 at 769a0e2): 8 or 12 KiB stayed used after all volumes were deleted.

**Cause.** Both had a checkpoint part with damage beyond correction, whose well-formed records then apply. In 5313094 a flipped bit turned
shard 1 into shard 4194305, which nobody could ask. 5312838 names no unknown shard, so the flip is presumably in a session, outside the history.

**Fix.** A chunk record's seed is the checksum of its original name, which locates one flipped bit. The salvage corrects it in the shard and the session.

**Test.** `RecordsTest.SalvageCorrectsABitFlipInTheShardOrSessionOfAChunk`. The seeds cannot be replayed with the fix.

**Open.** A repaired fragment has another name than its seed, so its space can still leak. Deleting what no shard knows would also delete the
data of rolled-back metadata. A checksum of the present name would change the record's format. `SalvageCorrectsABitFlipInTheShardOfARepairedFragment` shows it.

Seed 5313963 (`ENOSPC`) shows no bug: both workers had been stopped for 20 s and the cluster group had no quorum, while writes went on into disks of 16 MiB.

**Tried and discarded.** Clearing the highest bit of a shard above `kMaxShardCount` corrected 22 of the 96 single flips in a repaired fragment's shard and session. The others give plausible names,
and no checksum confirms the correction, so the leak would have remained.
