# When a batch starts

## Problem

A batch costs about 1 ms of CPU time over 11 storage nodes and 4 metadata replicas, nearly all of it
in wakeups ([roofline.md](roofline.md)). A gateway thread starts a batch whenever fewer than two are
in flight, so the cluster uses about as many cores at 25,000 ops/s as at 60,000.

## What was built

Commit f074a6f, which 8e71253 removes. With 24 or more requests in progress, a thread polled its
sockets once in 250 us, and sent appends and reads only at multiples of 2 ms on the machine's clock.
Storage nodes and shards waited 400 and 200 us, to share one write between the threads.

## Result

The main job at 60,000 ops/s with 3 gateway threads, on 18 cores of a 32-core VM with compilers on
the others. The variants alternated in phases of 4 s. These are the first three rounds; in the fourth,
compaction bursts dominated ([background-io.md](background-io.md)).

| Variant | Operations for each core second | Write p50, ms | Batches a second |
|---|---|---|---|
| Two batches in flight, no timer | 8,282, 8,118, 8,459 | 9.7, 9.7, 11.1 | 1,360 to 1,581 |
| Paced at 2 ms | 9,210, 9,308, 8,904 | 16.1, 12.1, 13.2 | 783 to 978 |
| Paced at 3 ms, no waiting at nodes | 10,169, 9,581, 7,668 (a burst) | 13.8, 12.3, 59 | 741, 791, 199 |
| One batch in flight, no timer | 9,578, 9,204, 9,066 | 12.6, 12.7, 15.7 | 555 to 686 |

At 25,000 ops/s, pacing raised the median from 4.8 to 8.7 ms.

The guess was that aligned threads would share one log write. They rarely did, because an iteration
of a gateway's loop takes about 0.5 ms and varies by more than the nodes wait. The timers also added a
wakeup of their own. One batch in flight gives the same trade with no code, and latency is the target
that is furthest off, so the default stays at two.

Fewer threads gain more than any timer: at 70,000 ops/s before compaction starts, 2 threads gave
15,100 to 16,100 operations for each core second, and 3 threads with some compaction about 11,000.
But 2 threads were then saturated. The default stays at 4.

## One small batch in flight

Later measurements reversed the choice of two batches. At 20,000 ops/s, four threads with two batches
each caused 20,000 durable writes a second, which is the disk's limit, and used 6.4 cores. The second
batch only waited in the nodes' logs. Phases of 4 s at 40,000 ops/s, alternating, with compilers on the
other half of the machine:

| Batches in flight | Operations for each core second | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Two | 6,284, 6,157 | 9.7, 8.3 | 25, 26 |
| One | 6,466, 6,780 | 8.1, 8.5 | 22, 24 |
| One, and a loop iteration at most every 0.3 ms | 7,324, 7,018 | 11.5, 11.3 | 33, 36 |
| One, and every 0.6 ms | 7,747, 7,454 | 11.8, 12.5 | 28, 32 |
| One, with each process pinned to a core | 7,474, 7,075 | 6.8, 7.0 | 19, 18 |

So a second batch now starts only when 1 MiB is waiting. The gain is small, about 6%. Pinning gains
more, but a default cannot know which cores are free; an operator can set `CPUAffinity=` in a unit.

An unaligned write's partial blocks used to join the batch after its whole blocks, which with one batch
in flight would cost a whole round. They now yield only within the loop iteration.

## An interval that grows with the number of volumes

With one pipeline for all threads ([gateway-threads.md](gateway-threads.md)), a timer no longer has to align
anything, and the disk no longer limits the batch rate. At 40,000 ops/s, in two alternating pairs of phases:

| Pause after an append | Batches a second | Operations for each core second | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| None | 560, 470 | 7,702, 7,654 | 5.1, 5.9 | 8.5, 10.2 |
| 0.8 ms | 344, 330 | 9,243, 8,832 | 6.2, 6.4 | 10.2, 10.2 |

A pause helps only if more writers arrive during it. A few volumes with fixed queue depths send nothing
until they are answered, so it would only slow them down. The next batch therefore starts no earlier than
150 us for each volume of the last one, and at most 2.5 ms, after that one started. A lone volume never waits.
