# Cleaning slows down as space runs out

**Found by** a model, in [the main job](../time-of-the-main-job.md) and on [many machines](../scale-of-0.4.0.md).

**Symptom.** The free share fell to 0.2% while 22% of the space was dead. On 100 machines with 57% live data, the rate fell from 278,000 to 83,000
operations a second. At 1% free, the storage nodes also spent a third of their writes on their own logs.

**Cause.** Below 1.5% free, any victim's score sufficed. A shard then always had a ranked range to clean, so it examined no other, and cleaned those few
down to chunks that were 97% live: one job copied 3,325 blocks to free 100, while other ranges were 40% dead. Likewise, a shard without garbage took
as many of the workers' slots as one with much. So the lower the free share, the less a job freed.

**Fix.** Cleaning takes turns with counting, and a victim needs half of the cluster's mean gain. [The design](../cleaning-ahead.md) has the other changes and the figures.

**Tests.** `CleaningTakesTurnsWithCountingGarbage` and `LeavesNearlyFullChunksWhileTheClusterHasMuchGarbageAndSomeSpace` in `job_scheduler_test.cc`.
