# Quiet volumes wait behind busy ones

**Found by** a model that measured workloads other than the main job.

**Symptom.** Small writes beside scans and a restore had a p99 of 0.7 s, and hundreds of volumes with a few bursty ones 18 s.

**Fixed.** Transfers left their window by a fixed timeout, and so filled the disks' queues. It now
[follows the delay that they cause](../nbd-isolation.md#saturated-disks).

**Also fixed.** The writes in flight of busy volumes overshoot the write buffer, up to twice its size, which stopped all others. A
[fair queue](../write-stalls.md#one-fair-queue-instead-of-a-rate-for-each-volume) cost 37% in one case, and is reverted. Instead, the limits of
busy volumes stay as they were, and quiet ones may add 10% of the buffer whatever its fill. Each destage returns half of its size to that reserve.
A volume is quiet below a quarter of the mean rate, where each volume counts by its rate.

Single runs of 8 s in the simulator, with a buffer of 32 MiB. Each cell has the quiet volumes' write p99 in ms, and the MiB that the busy ones transferred:

| Busy volumes | Before | After | Quiet below a tenth of the mean |
|---|---|---|---|
| 30 at depth 128, a device of 400 MiB/s | 2,966, 1,004 | 85, 996 | 183, 998 |
| 100 in bursts of 16, 25,600 ops/s, disks of 10 ms | 9,474, 1,358 | 60, **1,150** | 1,744, 1,203 |
| The same at 16,000 ops/s, a device of 200 MiB/s | 2,567, 1,007 | 1,023, 1,027 | 1,699, 979 |

The second row loses 15%. That load exceeds the cluster's rate, and its rates follow Zipf's law. The likely cause is that the reserve moves writes from the
busiest volumes, whose overwrites the buffer absorbs, to small tails. Without a wakeup when the reserve is refilled, a run of 2 s lost nothing, but had a p99 of 1,350 ms.

**Open.** In the third row, the device is saturated. In a run of 1 s, no quiet write waited over 100 ms for its admission, so the queue is behind that.

**Tests.** `NeighboursTest`, with an expected failure for the third row. `bench/neighbours` has both loads for real processes.
