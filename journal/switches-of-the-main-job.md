# The main job's reads, and what is left of its CPU time

## Problem

At 50,000 ops/s, the main job serves about 12,500 operations for each core before cleaning starts, with a write p99 of 13 to 15 ms and a read p50 of 2.9 ms.
The targets are 20,000, 10 ms, and twice the limit of 0.6 ms.

**All three are still missed.** Two changes lower the read p50 by about 0.45 ms. No change lowered the CPU time.

## Profile

`perf` sampled a run at a quarter of the size, on a tmpfs and 6 cores of a busy VM without hardware counters. It had 144 batches a second, not 330, so
the fixed costs are understated. Figures are us for each operation, and the totals include other kernel code.

| Threads | Sockets in the kernel | Sleeping and waking | Copies in user mode | Other user mode | All |
|---|---|---|---|---|---|
| The volume thread | 2.8 | 0.6 | 1.0 | 8.9 | 13.7 |
| Senders | 5.1 | 0.9 | 0.8 | 1.7 | 8.8 |
| Background threads | 0.9 | 0.2 | 0.7 | 1.2 | 3.1 |
| Storage nodes, without the tmpfs | 3.1 | 4.3 | 1.3 | 12.2 | 22.7 |
| Metadata nodes, without the tmpfs | 1.8 | 1.1 | 0.3 | 5.5 | 9.2 |

No function of ours has more than 0.35 us. A message costs its storage node about 60 us, with its durable write, and the leader 45. Destages are
already applied in steps, and no periodic work on the volume thread stood out above a poll of the clients.

A trace of that thread's iterations showed where reads wait:

- A confirmation left at the end of its iteration, after the batch had been coded and its appends sent: 0.2 to 0.9 ms.
- Replies to confirmed reads, and commits, waited for a poll of the clients in the same iteration: about 0.4 ms.
- After one late confirmation, each poll's reads waited for the previous round.

## Method

Earlier comparisons had 4 to 7 phases of each variant in a fixed order, and could not resolve 0.3 ms. Here each phase of 1.4 s drew all switches at random,
so every phase counts for every switch. A switch's effect is a difference of interquartile means, fitted together with the others.

The commit "Add switches for experiments on the gateway's loop" has the variants and the trace, and the next one removes them. Its
`bench/factorial --phases 32` ran six times on an idle VM of 32 vCPUs with a real disk, with volumes of 128 MiB, a buffer of 480 MiB, and no snapshots.

## Each change by itself

The first row is absolute, and the others are differences. Latencies are in ms, and CPU time is in us for each operation.

| 50,000 ops/s, 128 phases | Write p50 | Write p99 | Read p50 | Read p99 | Gateway | Storage | Metadata |
|---|---|---|---|---|---|---|---|
| Unchanged | 7.76 | 12.8 | 2.88 | 6.9 | 31.3 | 33.3 | 14.8 |
| Standard error of a difference | 0.22 | 0.6 | 0.05 | 0.25 | 0.3 | 0.3 | 0.2 |
| **Kept:** a confirmation of 8 or more reads is sent at once | -0.56 | -1.8 | **-0.24** | -0.6 | -0.3 | -0.1 | -0.1 |
| **Kept:** the leader wakes for each event | +0.24 | +1.0 | **-0.21** | +0.1 | -0.4 | -0.3 | +0.2 |
| The poll and the batch follow the iteration's other output | -0.42 | -0.7 | -0.18 | -0.3 | +0.1 | +0.7 | -0.1 |
| A second confirmation overlaps one that is 0.75 ms old | +0.42 | +1.1 | +0.02 | +0.2 | +0.2 | -0.2 | 0 |
| A sender's finished job wakes the volume thread only if it is awaited | -0.13 | -0.2 | -0.08 | -0.2 | -0.5 | -0.1 | -0.1 |
| Sends are offloaded above 55% utilization, not 75% | +0.31 | +1.9 | +0.07 | +0.5 | +0.7 | -0.3 | +0.3 |
| Above 35% | +0.97 | +6.5 | -0.05 | +1.3 | -0.2 | -1.4 | -0.3 |
| Three polls for each batch, not two | -0.01 | -0.2 | -0.18 | -0.3 | +1.1 | -0.2 | +0.7 |
| No read waits for an append | -0.09 | +0.1 | -0.04 | -1.3 | +2.2 | +4.9 | +0.4 |
| OpenSSL keeps its record buffers | +0.25 | +0.2 | -0.02 | +0.2 | -0.1 | -0.1 | -0.3 |

| 25,000 ops/s, 64 phases | Write p50 | Write p99 | Read p50 | Read p99 | Gateway | Storage | Metadata |
|---|---|---|---|---|---|---|---|
| Unchanged | 5.80 | 10.7 | 2.17 | 5.1 | 37.0 | 55.1 | 29.1 |
| Standard error | 0.07 | 0.4 | 0.01 | 0.1 | 0.7 | 0.8 | 0.5 |
| **Kept:** sent at once | +0.03 | +0.2 | **-0.09** | 0 | -1.8 | -1.0 | +0.1 |
| **Kept:** the leader wakes | -0.24 | -0.8 | **-0.22** | -0.2 | -0.9 | -1.0 | +0.2 |
| After the other output | +0.13 | +0.8 | -0.02 | +0.3 | +0.9 | +0.5 | -0.2 |
| Overlapping confirmations | +0.17 | +0.4 | +0.04 | +0.1 | +0.8 | +1.6 | +0.1 |
| Fewer wakeups by senders | -0.03 | +0.5 | 0 | +0.1 | -3.0 | -2.4 | -0.9 |
| Offloaded above 55% | -0.10 | -1.2 | -0.06 | -0.4 | +9.2 | +2.0 | +0.3 |
| Above 35% | -0.05 | -1.1 | -0.06 | -0.3 | +11.2 | +2.9 | +0.9 |
| Three polls | -0.06 | +0.2 | -0.25 | 0 | +4.0 | +0.4 | +2.0 |
| No read waits for an append | +0.01 | +0.2 | -0.10 | -1.2 | +2.1 | +3.0 | -0.1 |
| OpenSSL keeps its buffers | -0.02 | +0.3 | -0.03 | 0 | -1.4 | -2.8 | -1.5 |

The standard errors assume independent phases, and are too small for the CPU time: a switch in the gateway's senders cannot save 2.4 us on the storage nodes. The phases
in which six switches were on had a write p99 of 13.4 ms against 12.8, so no gain in the writes is claimed.

The leader's switch applied always. The kept code applies it for 10 ms after each confirmation, so a load without reads still has
[one wakeup](parallel-witnesses.md) for a commit's acknowledgements. A lone read still sends its fetch first. At depth 1, a write has 47 messages
and a read 9, as before. The two changes were not timed as a pair.

The third row is a probable gain at 50,000 ops/s and none at 25,000. It needs another queue in the scheduler, and was left out.

## Half of the nodes in each variant

CPU time can be compared on a busy machine if one cluster runs both variants: two gateways with 15,000 or 18,000 ops/s each, and six storage nodes. Each cell has
two runs, between which the halves were exchanged.

| Variant | Gateway | Storage node |
|---|---|---|
| Huge pages for the heap (`MALLOC_CONF=thp:always,metadata_thp:always`) | -3%, -1%, and 30 to 50 MiB more | No clear difference, and 5 MiB more |
| Reno in place of BBR | +7%, 0% | +2%, 0% |
| OpenSSL keeps its buffers, and fewer wakeups by senders | +2%, -2% | +1%, 0% |

## Wrong guesses

- Overlapping confirmations looked like the largest gain in the trace. That machine was short of cores, so its rounds were late. On an idle one, few
  rounds outlast the interval between two polls.
- [An earlier run](read-confirmation.md#results) had cleared the leader's coalescing. It costs each read 0.2 ms.
- The volume thread is about 75% busy at any rate because it offloads only above that share. Offloading earlier costs 9 us at 25,000 ops/s, and
  gains no median latency.
- Huge pages had been [a lead of 9%](batch-pacing.md#half-of-a-slow-write). Beside a control they gain 2%.

## What stands in the way

| Target | Obstacle |
|---|---|
| 20,000 operations for each core | The minimal program reaches 18,500 only without witnesses and read confirmations. With the protocol of 0.3.0, which has both, it reached 15,200. So the target needs fewer processes in each batch, such as [the options not built](server-cost.md#what-stands-in-the-way). |
| A write p99 of 10 ms | With that protocol, the minimal program's is 9.7 ms. A batch has 23 durable writes on the one disk. Shorter intervals add to them. |
| A read p50 of 1.2 ms | With confirmations, the minimal program's is 1.4 ms. A read here first waits up to 1.5 ms for a poll. A third poll gains 0.2 ms, for 2% to 5% more CPU time. |

Not built: receiving from all polled sockets first, and parsing while the confirmation is in flight. The trace bounds its gain at about 0.3 ms, and each request
would have to carry the number of the last confirmation before its arrival.
