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

## A second batch of 32 blocks

With compaction, an append took 2.9 ms at 50,000 ops/s, which is longer than the interval. The pipeline's
thread used 1.7 ms of CPU time for each batch, and could not start the next one while it waited for the disks.

The main job at full size and 45,000 ops/s, on 22 of 32 vCPUs. Eight variants took turns in phases of 2 s, and
each figure is the median of seven. The p99 of one variant's phases varied by up to a factor of 3 with compaction,
so only the p50 separates them.

| Variant | Batches a second | Operations for each core second | Write p50, ms | p99, ms |
|---|---|---|---|---|
| A small batch waits for the one in flight | 368 | 8,200 | 5.96 | 13.1 |
| It starts after the interval of 2.5 ms | 388 | 8,267 | 5.64 | 11.9 |
| The same with 1.8 ms | 529 | 8,331 | 5.44 | 11.0 |
| The same with 1.2 ms, and three in flight | 772 | 6,914 | 4.98 | 16.5 |
| It waits, with 1.5 ms | 466 | 7,829 | 5.44 | 11.5 |
| A destage yields every 2 rows, not 8 | 381 | 9,004 | 5.44 | 11.5 |
| Every thread pinned to a core | 370 | 8,273 | 5.77 | 11.3 |
| Workers in `SCHED_IDLE` | 372 | 8,482 | 5.77 | 11.7 |

A linear fit that allows for compaction leaves the second row 0.3 ms faster at no cost. The shorter intervals
cost 4% to 15% more CPU time, and the last three rows gain nothing.

Closed loops show which size is worth a second batch. Thousands of operations a second in three alternating
fio jobs of 1 s, and the median server CPU time for each operation:

| A second batch needs | One volume, QD16 | One volume, QD128 | 70/30 Zipf, 8 x QD32 |
|---|---|---|---|
| 256 blocks, as before | 5.7, 5.0, 5.7; 467 us | 27, 29, 26; 110 us | 64, 63, 58; 86 us |
| 64 | 5.2, 4.8, 5.4; 468 us | 26, 31, 24; 127 us | 67, 60, 67; 88 us |
| **32** (aafebe6) | 5.5, 5.0, 5.6; 470 us | **33, 35, 35**; 114 us | 67, 61, 65; 94 us |
| 1 | 5.9, 5.1, 5.2; 631 us | 31, 30, 23; 131 us | 69, 57, 64; 95 us |
| 1, with four batches and commits in flight | 5.3, 5.8, 5.8; 434 us | 28, 30, 26; 148 us | 72, 61, 61; 98 us |
| 16, with six of at most 32 blocks | 5.3, 5.6, 5.2; 469 us | 33, 31, 28; 130 us | 69, 62, 63; 101 us |

The first three rows are the same code at QD16, which shows the noise. Deeper pipelines gain nothing, because a
node has one log write in flight and all nodes share the disk's queue. The minimum of 32 also keeps a small
gateway on a slow network from doubling its messages.

## Threads share one rate of batches

With each role rewritten, the main job still took 120 us on an idle machine. Every part had been tuned on busy cores,
where waiting for a core had enlarged the batches. The gateway now spread its volumes over several threads, and each
thread had fewer volumes and so a shorter interval: two threads sent 940 batches a second, and one sent 400.

The figures are single runs of 5 s at 50,000 ops/s on an idle 32-vCPU VM, at a quarter of the size and before compaction
starts, which adds about 9 us. The floor program, with its compaction, took 42 and 43 us there, with a write p50 of 4 ms.

| Threads | Longest interval, ms | Wakeups coalesced for, us | us for each operation | Write p50 / p99, ms | Busiest thread |
|---|---|---|---|---|---|
| 2, 150 us for each volume | 4 | 600 | 91 | 6.1 / 12.7 | 86% |
| **2, 600 us for each volume** | 4.5 | 200 | **70** | 7.4 / 12.2 | 73% |
| The same, with NBD sockets as background work | 4.5 | 200 | 68 | 6.6 / 10.7 | 70% |
| The same | 4.5 | 500 | 69 | 7.6 / 13.0 | 63% |
| 1 | 2.5 | 0 | 59 | 6.6 / 17 | 96% |
| 1 | 2.5 | 1,200 | 55 | 9.6 / 16 | 87% |
| 1 | 4 | 1,200 | 50 | 10.4 / 36 | 83% |
| 1, with NBD sockets as background work | 2.5 | 0 | 68 | 8.8 / 53 | 97% |

One thread is cheapest, but has no slack: a destage or a slower host puts it behind. So the default splits this load.
Serving storage and shard replies before NBD sockets gained 0.8 ms with two threads. It was not kept, because near
saturation it made the batches smaller, and one run collapsed to a p99 of 2 s.

Two threads cost the gateway 7 us more than one, mostly in the kernel, and double the wait for a batch. The untried design
is a single stream of batches that several threads fill, with one handoff for each batch.

| Also tried, three alternating runs at 120 us | Gain |
|---|---|
| Transparent huge pages for the heap | At most 2 us, within the noise |
| The executable's code on huge pages as well | None |
| ThinLTO without position-independent code | About 3 us. Not kept: it moves code generation into the link of every test. |

## An interval that follows the latency

With [one volume thread](gateway-volume-thread.md), the interval is the least of three values, where L is the mean duration of an
append and a commit:

| Bound | Why |
|---|---|
| 150 us for each other volume that wrote in the last 25 to 50 ms | A lone volume never waits. The volumes of the last batch were the wrong count: at 5,000 ops/s a short interval gave few volumes, and so a shorter one. |
| 1.5 L | On fast hardware a write waits in proportion. |
| 2 (4.5 ms - L), but at least 2.5 ms | It keeps the mean latency near 4.5 ms. Without it, a longer interval lengthened L, and the interval stayed at its maximum. |

After a batch of 16 volumes and 32 blocks, the client sockets are in an epoll set that the thread polls only at the next batch's
start, and at most 1.3 ms apart. Their input then wakes nothing. This replaces a wakeup every 200 us, which also delayed the replies
of storage nodes and shards.

Single phases of 2 s at 50,000 ops/s, in one run on a shared machine that was too busy for the latencies to be typical:

| Interval, ms | Sockets read | Batches a second | Messages | us: storage, metadata, gateway | Write p50, ms | Read p50, ms |
|---|---|---|---|---|---|---|
| 4 | On arrival | 192 | 0.47 | 30, 13, 32 | 14.8 | 6.2 |
| 4 | Every 1 ms, with wakeups coalesced for 150 us | 202 | 0.48 | 31, 14, 31 | 14.2 | 6.0 |
| 4 | Once for each batch | 179 | 0.44 | 28, 11, 27 | 11.8 | 6.7 |
| 2.5 | Every 0.8 ms | 307 | 0.61 | 32, 14, 29 | 10.4 | 4.4 |

Reading once for each batch is the cheapest, but on an idle machine it would add half of the interval to every read, whose
target is 1.4 ms. A saturated thread already reads many requests at once, so the polls gain little at that rate. At 25,000 ops/s
they reduce the rounds that confirm reads from 2,200 to 900 a second. At 5,000 ops/s, the first bound alone reduced the batches
from 557 to 243 a second with an interval of 4 ms, and to about 360 with the third.

## Half of a slow write

The main job ran at full size and 50,000 ops/s on an idle VM, with disks of 4 GiB so that little was cleaned. The variants took turns in a fixed order, in
phases of 2 s, and each figure is the median of four. Storage nodes had two log writes in flight, as in `server-cost.md`. "A" polls the clients after the other work
of an iteration, and offloads all large sends, and the others above 50% utilization. The p99 of one variant ranged from 12 to 18 ms, with outliers.

| Variant | Operations for each core second | Write p50 / p99, ms | Read p50, ms | Gateway, us |
|---|---|---|---|---|
| Unchanged | 12,100 | 9.5 / 20.3 | 3.5 | 33.5 |
| Only the earlier offloading | 12,200 | 8.7 / 15.1 | 3.2 | 33.6 |
| Only the later polls | 12,400 | 9.4 / 14.7 | 3.3 | 33.3 |
| A | 12,500 | 9.2 / 15.0 | 3.2 | 33.3 |
| **A, an interval of 3 ms, and two polls in it** | 13,000 | 9.0 / 15.5 | 3.1 | 32.4 |
| A, 2 ms | 13,000 | 11.2 / 32 | 3.1 | 33.2 |
| A, 2 ms with one poll | 13,000 | 9.9 / 18.7 | 3.8 | 32.0 |
| A, 1.5 ms and a third batch in flight | 11,900 | 10.0 / 57 | 3.3 | 34.4 |
| A, polls every 0.7 ms | 11,700 | 8.7 / 15.1 | 2.9 | 35.1 |
| A, no read waits for an append | 11,700 | 9.0 / 15.4 | 3.1 | 34.8 |
| A, six senders | 12,400 | 9.1 / 15.7 | 3.2 | 34.7 |
| A, two senders with twice the work for each wakeup | 12,600 | 9.2 / 14.4 | 3.5 | 32.0 |
| A, helpers in `SCHED_BATCH` | 12,300 | 9.6 / 15.6 | 3.3 | 33.1 |
| A, the volume thread alone on a core | 12,400 | 9.4 / 14.7 | 2.9 | 33.1 |

The guess was that shorter intervals and earlier sends would buy a p99 of 10 ms. They did not: in two of three rows with a shorter interval, appends took twice as long at the nodes.
A longer one cost no latency, and saved 4%. So the interval is now at least half of L, which allows two overlapping batches, and polls are up to 1.6 ms apart.
The rule was not timed by itself. It changes nothing below an L of 5 ms, and in the two calm runs of [the main job](time-of-the-main-job.md#after) the rate of
batches stayed at 329 a second.

A was not kept. It lowered the p50 by 0.6 ms at 35,000 ops/s and by 0.3 ms at 25,000, for 2% and 6% more CPU time. A separate cluster with huge pages for all heaps
(`MALLOC_CONF=thp:always`) reached 13,200 operations for each core and 7.7 / 12.5 ms. That did not alternate, and its memory was not measured, so it is only a lead.
