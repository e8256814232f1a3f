# Background I/O pauses while clients use a disk

## Problem

In steady state, the main job stalled for seconds at a third of its target rate. The stalls came
with compaction, which ran in bursts of up to 300 MB/s and then not at all. A durable log write then
took 4 to 7.5 ms instead of 1 ms, and the gateway's buffer filled.

All figures are from the main job's rig on 18 cores of a 32-core VM, with compilers on the others.
Variants alternated within one run, in phases of 5 to 8 s, so each phase saw other compaction work.

## What failed

| Attempt | Result |
|---|---|
| A window of 2 MiB for all background I/O (the baseline) | Write p99 of 0.65 to 8.6 s on a rig of a quarter of the size. |
| A window of 512 KiB | 70,000 offered: 51,000 to 55,000 served during compaction, p99 2.9 to 3.7 s. |
| One window of 128 KiB | Destages queued behind compaction, and writes waited for buffer space. |
| 128 KiB, with destages first | 50,000 offered: p99 99 ms at 290 MB/s of relocation, and 1.5 s in a later run at 60,000. |

The wrong guess was that a small window bounds the delay: 12 nodes with 128 KiB each are 0.75 ms of
the shared disk's time. fio showed why it does not. With 11 durable writes of 64 KiB in flight:

| Other load | Mean latency of a durable write |
|---|---|
| None | 1.0 ms |
| 12 reads of 128 KiB | 3.9 ms |
| 6 reads and 6 writes of 128 KiB | 5.9 ms |

A durable write is a write and then a flush, which probably waits for the flush before it. So it
passes the queue several times, and any window that keeps the disk busy is too large.

## Decision

After a transfer, its priority pauses for a multiple of the time that the transfer took: 3 for
destaging, and 11 for compaction, repair, scrub and log cleaning. A busy disk lengthens the pauses by
itself, also when other processes keep it busy. Without foreground I/O for 100 ms there is no pause,
and pauses shrink to nothing as free space falls from 10% to 3%.

| 50,000 ops/s, three phases each | Write p99, ms | Log write, ms | Relocation, MB/s |
|---|---|---|---|
| No pauses | 168, 1,762, 1,325 | 1.9, 1.9, 7.3 | 124, 91, 282 |
| Pauses | 51, 44, 43 | 0.9, 1.6, 1.7 | 1, 105, 127 |
| Pauses of 4 and 7 after 64 KiB (two phases) | 64, 40 | 1.4, 1.8 | 3, 108 |

The cost is a slower repair under load, and less free space in steady state.

Three smaller changes went in with it, and were not measured by themselves:

- A gateway starts the 11 puts of a chunk in separate loop iterations.
- The journal's target size shrinks below 30% of free space, and its limit only below 10%. With one
  budget for both, a sudden drop of free space blocked every write until destaging had caught up.
- The read cache borrows what the write buffer leaves unused, which is half of it on the main job.

## Large writes beside small ones

A database's 8 KiB commits at queue depth 1 took ten times as long beside eight volumes that wrote
1 MiB requests, because those puts were foreground I/O and filled the disk's queue. While a node also
has appends or reads, it now writes them through a window of 128 KiB, without pauses. Two alternating
runs of 3 s, on a machine whose disk then wrote 990 MiB/s:

| | Commit p50, ms | Commit p99, ms | Neighbours, MiB/s |
|---|---|---|---|
| No window | 49, 49 | 94, 106 | 584, 496 |
| Window | 26, 30 | 55, 60 | 591, 552 |

Pauses would cut the rest, but one small reader would then take three quarters of every large writer's
bandwidth.

## Checkpoints and disk growth

A trace of every disk request above 6 ms and every loop iteration above 3 ms, at 40,000 ops/s, showed
three sources of stalls. Their fixes were measured only together: the write p99 of 10 s phases was 17 to 22 ms
afterwards, and 32 to 66 ms in the traced run, which also had huge pages on.

| Source | Stall | Change |
|---|---|---|
| A metadata disk grows by writing 64 MiB of zeros | 25 to 30 ms | Steps of 4 MiB, and [later in the background](commit-latency.md#stalls) |
| All storage nodes write a checkpoint at about the same time | About 10 ms | Through the pacer, as a destage |
| A gateway shrinks its read cache every 250 ms | Not separated | It follows each write |

After these, a third of the remaining long iterations was jemalloc returning memory to the kernel. A
background thread now does that.
