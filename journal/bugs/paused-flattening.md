# A worker aborted after a pause during a flattening

**Found by** a model testing the gateway, on release 0.2.0.

**Symptom.** A worker was paused for 6 s, another finished its flattening, and the first failed an assertion in `RunWriter::finish`.

**Cause.** The job counted the inherited blocks, and assumed that its second pass would find them again. Its view
had meanwhile reloaded a map without a parent.

**Fix.** A copy may be empty. The shard rejects the job's next edit, because the position has changed.

**Test.** `FlattenJobTest.FailsIfAnotherJobFinishesWhileItCountsBlocks` hit the same assertion without the fix.

**Cost.** None.
