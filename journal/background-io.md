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
