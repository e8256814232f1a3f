# A worker with cut links timed out on each queued flattening in turn

**Found by** a model, with seed 21007883 of the simulation at db9b884c.

**Symptom.** One of two workers reached the metadata nodes, but no storage node. Flattenings did not finish in 120 s, although the other worker was idle.

**Cause.** A flattening that waits for a slot does not count as load, so the worker had claimed four of them for its one slot before the first one failed. Each then kept
its claim, and spent 30 s on a read. [The preference for other workers](cut-worker-starves-jobs.md) covers only new claims.

**Fix.** A flattening fails as soon as it has a slot, if the link tests leave the worker fewer than 8 storage nodes. The seed passes at db9b884c with this change and 29ffa94c.

**Rejected.** Failing the queued flattenings after any timeout: one whose ancestor's shard is down could then keep the others from running.

**Test.** `CutWorkerTest.OtherWorkerTakesTheQueuedFlatteningsAfterOneTimeout`.

**Limit.** A worker that reaches at least 8 nodes, but too few of a stripe's, still spends 30 s on each flattening that it has claimed.
