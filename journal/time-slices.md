# A longer time slice for gateways (not kept)

## Problem

On a disk without FUA, a kernel worker on the CPU of the disk's interrupt starts the flush of each durable write. The rig's one disk
has one interrupt. While a gateway thread ran on that CPU, all nodes' durable writes [waited](storage-hot-path.md#what-makes-a-durable-write-slow)
for 3 to 5 ms. The likely cause is that the scheduler lets a thread that has just woken finish its time slice of 2.8 ms.

## Attempt

From Linux 6.12, `sched_setattr()` sets a thread's slice, and a waking thread preempts one with a longer slice. In a test program, one
thread computed for 3 ms and slept for 0.7 ms, and another on the same CPU was woken at random times:

| Slice of the busy thread, ms | 0.1 | 2.8 (default) | 3.2 | 6 | 20 |
|---|---|---|---|---|---|
| Wakeups later than 1 ms, % | 13 | 21 | 0.8 | 0.2 | 0.2 |

The main job at a quarter of its size then ran on 10 cores of a shared machine. The slice of the gateway and the workers alternated in
phases of 0.8 s, 16 to 20 for each value. Shares are in percent, for all phases and for the median phase:

| Run | Slice, ms | Storage log writes above 4 ms | Client writes above 16 ms |
|---|---|---|---|
| 1 | 2.8 | 0.47, 0.51 | 3.7, 3.8 |
| 1 | 6 | 0.48, 0.40 | 3.5, 2.9 |
| 2 | 2.8 | 0.30, 0.30 | 3.1, 2.5 |
| 2 | 6 | 0.37, 0.19 | 4.4, 2.3 |
| 2 | 20 | 0.26, 0.18 | 2.8, 1.8 |

CPU time differed by 1% or less.

## Decision

Not kept. The median phase improved, but the totals did not, and other programs used the disk. Its cost to a gateway beside busy guests
was not measured. It is worth repeating on an idle machine, where this may be the largest cause of slow writes. The code is in the
commit "Give gateways and workers a longer time slice".
