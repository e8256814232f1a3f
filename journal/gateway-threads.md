# A gateway's threads share one commit pipeline

[gateway-write-path.md](gateway-write-path.md) has since replaced this design.

## Problem

At first the threads shared nothing, so each sent its own journal batches and commits. A batch costs 15
durable writes and 2 to 4 ms of CPU time across the cluster, however small it is. Three threads caused
16,000 durable writes a second, which is near the disk's limit, so each round waited in its queue.

The main job at commit befee6d showed it, on an otherwise idle 32-vCPU VM. Each cell has operations for
each core second, and write p50 and p99 in ms, from one phase of 25 s with compaction.

| Offered ops/s | 2 threads | 3 threads | 4 threads |
|---|---|---|---|
| 70,000 | 12,259; 17, 56 | 9,539; 11, 33 | 8,497; 14, 37 |
| 50,000 | 7,887; 12, 32 | 6,771; 11, 27 | 6,164; 13, 40 |
| 20,000 | 3,755; 5.4, 12 | 3,180; 7.5, 15 | 2,908; 6.5, 12 |

One thread sends the fewest batches, but saturates at 40,000 to 50,000 ops/s.

## Options

| Option | Why or why not |
|---|---|
| Align the threads' batches with timers | Built, and it failed: [batch-pacing.md](batch-pacing.md). |
| One thread for all volumes, and others for its sockets and TLS | Every read would cross threads four times, and that thread would limit reads. |
| Move volumes to as few threads as the load allows | A move must hand over sockets, a hold and a tail. Above 40,000 ops/s there are two batch streams again. |
| Share only the appends | Each thread's commit would reach the leader by itself, so a batch would need two Raft rounds. Segments would be used by two threads. |
| Share the appends and the commits (chosen, 95ac76a) | A write crosses threads twice. Segments and sent versions belong to the pipeline, and views to the volume threads. |

The protocol did not change. Each thread keeps its own sessions, and their commits leave in one TCP send, so
the leader replicates them in one round. The only shared mutable state is the queue of writes, a session's
object sequences, and `Hold::is_ended`. The queue wakes the pipeline only when it could start a batch;
a wakeup for each loop iteration of each thread would have been 15,000 a second.

## Measurements

All are short phases of the main job on a rig of a fifth of the size, without compaction, on 16 cores with
compilers on the other 16. [docs/performance.md](../docs/performance.md) has the steady state.

| Offered ops/s | 2 threads | 3 threads | 4 threads |
|---|---|---|---|
| 110,000 | 17,835; 11.5, 41 | 15,812; 13.5, 36 | 15,425; 11.1, 38 |
| 80,000 | 14,675; 7.8, 19 | 13,204; 8.7, 15 | 12,624; 7.6, 14 |
| 60,000 | 12,169; 6.2, 11 | 11,005; 6.6, 13 | 10,458; 6.1, 11 |
| 20,000 | 6,174; 4.5, 6.9 | 5,688; 4.7, 6.8 | 5,925; 4.5, 6.4 |

The default stays at three. Two are 86% busy at 60,000 ops/s before they destage, and would limit reads.

The price is two thread wakeups for each write, about 0.15 ms. In two alternating pairs of runs, the one pair
whose host was equally loaded had 6% fewer writes a second on a single volume at queue depths 1 and 128, and
14% fewer at 16. Eight volumes at depth 32 gained 19%. A gateway with `thread_count = 1` runs the pipeline
inline, and does not pay it.

| Further attempt, alternating within one run | Result |
|---|---|
| Send a batch's commit before coding the next batch (8daac91) | At 40,000 ops/s, the commit took 1.5 and 1.7 ms in place of 2.4 and 2.8. Write p50 fell by 1.4 ms. |
| Wake a volume thread at most every 300 or 600 us (fb84174, removed by 7752e88) | Its iterations fell by two thirds, but the gateway's CPU time only from 55 to 54 or 50 us, and read p50 rose from 0.4 to 0.6 or 0.9 ms. The guess was wrong: the cost is in each socket's sends and receives, and in waking the peer. |
| Prefetch the writes' data before coding | Nothing in four pairs, although that copy is a tenth of the pipeline's time. |
| Send each node's cells before encrypting the next node's | Nothing in four pairs. |
| Pause for 0.6 ms between the slices of a destage's encoding | Write p99 of 15, 11 and 15 ms against 18, 14 and 14: within the noise. |

## What a review found

A second reader found no race, but several things that had depended on one thread seeing every reply.

- Commits had led the volume threads to a new leader. Renewals and the first request of a destage are now
  hedged, so they find it by themselves.
- A volume thread now learns free space and late nodes only from its own puts and reads, and from the view.
  A burst can therefore reach a full cluster unthrottled for up to 2 s, and then waits as for ENOSPC. Not fixed.
- The simulation had become weaker, because each simulated thread had the whole write buffer. `Gateway` now
  divides it, and half of the seeds keep one thread.

## One shared gateway against many small ones

The same rig, with three phases for each cell, and the same total write buffer. The cells have operations
for each core second, and batches a second. The host's load changed between the runs, so their latencies are
not comparable: the p50 was 7.5 to 11.7 ms for one gateway, and 5.6 to 9.3 ms for the others.

| Offered ops/s | 1 gateway of 3 threads | 4 of 1 thread | 5 of 1 thread, and 5 idle ones |
|---|---|---|---|
| 20,000 | 4,890 to 5,065; 320 | 3,458 to 3,569; 1,700 | 3,152 to 3,306; 1,970 |
| 40,000 | 8,384 to 8,521; 270 | 6,547 to 6,784; 1,330 | 6,173 to 6,430; 1,430 |

Small gateways cost 30% to 55% more CPU time in the whole cluster. They would cost more if the disk did not
limit their batches. So a shared tier is the cheaper layout, and a hypervisor's own gateway saves only a hop.

## Waking throttled writes

Each finished destage woke every write that waited for buffer space: 492,000 wakeups a second for 40,000
writes on an overloaded cluster of 32 machines. It now wakes only its own volume's, unless the buffer has
room (903f7f0). The gain was not measured.
