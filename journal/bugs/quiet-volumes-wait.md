# Quiet volumes wait behind busy ones

**Found by** a model that measured workloads other than the main job.

**Symptom.** Small writes beside scans and a restore had a p99 of 0.7 s, and hundreds of volumes with a few bursty ones 18 s.

**Fixed.** Transfers left their window by a fixed timeout, and so filled the disks' queues. It now
[follows the delay that they cause](../nbd-isolation.md#saturated-disks).

**Open.** Busy volumes overshoot the write buffer, which stops all others. A
[fair queue](../write-stalls.md#one-fair-queue-instead-of-a-rate-for-each-volume) fixed that in the simulator, but has a cost and is reverted.
Its commit has the two tests of this part, and the tree has none.

**Tests.** `NeighboursTest`. `bench/neighbours` has both loads for real processes.
