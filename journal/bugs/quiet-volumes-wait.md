# Quiet volumes wait behind busy ones

**Found by** a model that measured workloads other than the main job.

**Symptom.** Small writes beside scans and a restore had a p99 of 0.7 s, and hundreds of volumes with a few bursty ones 18 s.

**Causes and fixes.** Transfers left their window by a fixed timeout, and so filled the disks' queues. It now
[follows the delay that they cause](../nbd-isolation.md#saturated-disks). Busy volumes overshot the write buffer, which stopped all others. One
[fair queue](../write-stalls.md#one-fair-queue-instead-of-a-rate-for-each-volume) now admits the writes.

**Tests.** `NeighboursTest`. `bench/neighbours` has both loads for real processes.
