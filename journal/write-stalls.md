# Write stalls

## Problem

A load generator that avoids overlapping writes had a write p99 of 4 to 6 s on the main job, with 92% of the raw space used.

```sh
bench/main-job --rate 50000 --warmup 5 --duration 50 --no-overlap --transfer-size 256K --block-skew 0.8 --timeline
```

This ends at the same fill. All figures below are single runs on 10 cores of a shared, busy machine, so the times only show
what coincides with what.

| Cause | Evidence in the timeline | Change |
|---|---|---|
| Destaging started at 85% of the buffer, but a paced destage takes 0.25 to 1 s. Then every volume stopped. | `write_backpressure` up to 262 ms, with 15% to 23% of the space free | The start follows the inflow during recent destages. Busy volumes are paced before any waits. |
| The journal's target followed each change of the free share, and of the live bytes. | The gateway sent 330 to 740 MB/s in alternate seconds. After a deletion of snapshots, it destaged nothing for 2 to 3 s while 2% to 4% was free. | The target shrinks by 0.5 and grows by 0.1 for each written block. |
| Cleaning settles at 2% free, which this rig writes in 2 s. | 1.2% free with volumes of 304 MiB, where the throttle starts at 0.75% | Cleaning keeps 0.8 of the journals' share free, if that is above 1.5%. |
| The space throttle had one queue for all volumes. | By reading the code | Volumes take turns. |
| The shared disk stalls, mostly in the 15 s after a prefill. | `log_write` of 130 ms to 2 s, with or without background work | None. A backlog drains at 0.6 s each second. |

**Only the last cause gave a p99 of seconds here.** No run reached the space throttle, so the guess that late reclamation alone
causes the long stalls is not confirmed.

## Results

On a tmpfs at half of the size, with 35,000 ops/s and snapshots every 20 s:

| | Before | After |
|---|---|---|
| Lowest free share | 1.8% | 2.3% |
| Seconds without a destage, after the first | 2 | 0 |
| Write p99 and maximum, ms | 22, 51 | 21, 36 |
| Disk bytes for each written byte | 3.26 | 3.33 |

The changes were measured only together. In both runs the p99 was about 14 ms before cleaning began, and 27 ms while it
copied 200 MB/s.

With 300 volumes of 12 MiB, `--volume-skew 1.1 --burst 16`, sizes up to 1 MiB, a buffer of 128 MiB and 25,000 ops/s on a tmpfs,
the write p99 fell from 28 to 21 ms. Neither run had backpressure. Under CPU contention, the same load at 15,000 ops/s had a p99 of 0.2 to
7 s, mostly while no stage of a write took over 66 ms. That wait is before the write path, and has no metric yet.

### Cost

`bench/production-ratios`, in disk bytes for each user byte. The padding of the logs varies by about 0.4 with the machine's load.

| Case | Before | After | Target |
|---|---|---|---|
| Uniform, 70% | 5.15 | 5.12, 4.98 | 5.2 |
| Uniform, 85% | 9.02 | 8.93 | 9.3 |
| Zipf, 70% | 3.83 | 3.43 | 4 |
| Zipf, 85% | 5.36, 5.46 | **5.70, 5.73, 5.67** | 5.7 |
| Scattered over 400 volumes, over one, and idle | | 3.53, 3.25, 3.16 | 4 |

The first figure after the change in each of the first four rows is from an earlier form of it. **Zipf at 85% got 4% worse** in two
simultaneous runs (5.46 and 5.67). The gateway sent 5% more and the worker 4%, probably because an earlier destage absorbs fewer overwrites.

## What failed

| Attempt | Result |
|---|---|
| The same reserve for every concurrent job | The disks still paced the jobs, so eight ran for 4 to 8 s each, and the worker took 1 GiB. Each further job now gets a smaller part of the reserve. |
| Pacing with one hard limit for all volumes | With a buffer of 16 MiB, a busy volume still reached it, and a quiet one waited 64 ms. Quiet volumes now have 5% more. |
| A start pressure of at least 0.6, and prefixes that may end within a segment | Zipf at 85% cost 6.15 in one run. |
| `SCHED_IDLE` for the worker, in alternate periods of 4 s | No visible change of the p99 during cleaning. |
| A rig of a quarter of the size and of the rate | The log cleaner copied 20 MB/s there, and 1 to 2 MB/s at full size. Padding is the likely cause: each durable write holds a quarter as much. |

A reserve of some seconds of writes was rejected on paper. The rigs of `bench/production-ratios` turn their space over as fast
as the main job, and [two points of reserve](late-cleaning.md#model) cost them up to 1.2 disk bytes for each user byte.

## One fair queue instead of a rate for each volume

**This is not in the product.** The commit "Pace a filling write buffer through the fair queue" has it with two tests, and the next one reverts it.
It passed 150 simulation seeds and the cluster tests of space and writes, but was not run with `SlowDiskTest`, or timed on the main job.

The pacer gives each volume the same rate, of at least 200 blocks a second and with a burst of 256, and it ignores the writes in flight.
Many volumes or deep queues therefore overshoot the limit, and then quiet volumes wait with all others until destages had caught up.

In that commit the fill includes the admitted writes, and sets one rate for the gateway. The fair queue that already divides the
[free space](bugs/retry-garbage.md) divides that too, and the pacer is gone. Single runs in the simulator, with a buffer of 32 MiB, and with
all disks on one FIFO device:

| Busy volumes | Before: quiet volumes' p99, busy MiB/s | After |
|---|---|---|
| 30 at depth 2, writes of 16 KiB, a device of 400 MiB/s | 11 ms, 98 | 10 ms, 99 |
| The same at depth 128 | 1,260 ms, 129 | 47 ms, 136 |
| 100 in bursts of 16, 25,000 ops/s, disks of 10 ms | 1,916 ms, 213 | 237 ms, **134** |
| The same at 15,000 ops/s, with a buffer of 128 MiB | 54 ms, 148 | 55 ms, 148 |

The third row is the cost. The earlier rate was measured over 1.5 s while the buffer overflowed, but the writes in flight do take a part of a small
buffer on slow disks.

What remains with it:

- The lowest rate is 8 MB/s. If destages are slower for long, the buffer reaches 105%, and only small tails still write.
- On disks of 32 MiB at 85% full, the free space runs out before the throttle acts, and a quiet volume waited 1.1 s with the others.
  A reserve that only quiet volumes may use was not tried.
- `bench/neighbours bursty` writes about 170 MB/s, and the disks over three times that. On a device with less bandwidth, the busy volumes' queues grow without a bound.
- On a machine without spare CPU, that load served 6,900 of 25,000 ops/s before these changes, while no stage of a write took long. The likely cause is that the window of
  deep queues is refilled once for each iteration of the event loop. That was not tested.
