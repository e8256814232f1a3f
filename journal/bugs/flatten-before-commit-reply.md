# A read returned zeros for a block whose overwrite was still unanswered

**Found by** seed 365 of the simulation, at the commit "Send a shard's commits to its witnesses during the Raft round".

**Symptom.** A read of a clone returned zeros for inherited blocks. A write to them was in flight, and a flattening had just ended.

**Cause.** The shard had applied the write, but its reply was late. The flattening therefore did not copy those blocks, and removed the parent.
The gateway learned that the parent was gone before it had the write in its tail. Nothing was lost: reads were right once the reply arrived.

**Fix.** A volume's view adopts another parent only once its tail has reached the version that the shard reported with it, or fails if its epoch ends first.

**Test.** `UnansweredCommitFlattenTest`.
