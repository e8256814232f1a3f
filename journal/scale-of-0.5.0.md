# The scale of 0.5.0, on separate machines

## Questions that one machine cannot answer

On one machine, all nodes share one disk and 32 cores, so no storage node is slower than another, and a few gateways use all of the CPU time.

1. **100 machines, before this release's work on speed.** [0.4.0](scale-of-0.4.0.md) kept 30% of its rate in steady cleaning, and its storage nodes then cost five times as much.
   A change of their checkpoints was never measured. Which role limits the rate, and in which functions?
2. **100 machines, after that work.** Does 70% of the rate remain? Do the checks pass through power losses and a flapping rack, without a write of over 2 s?
3. **The most machines that are available, up to 1,000.** Do those answers hold with 40,000 volumes, and does `check` pass within 60 s?

A request for 1,000 machines was refused, so the third question was put to 500.

## Method

[The manual](../docs/scale.md#many-machines) has the layout and the results. Each figure is one run, each on other machines, whose processors differ by up to a factor of 2.
They are not alternating runs. The phase "in cleaning" is measured 75 to 120 s after the load's start.

| Machines | Code | Before cleaning, ops/s | In cleaning | Share | Its first and last 5 s | With 2 in flight |
|---|---|---|---|---|---|---|
| 100 | 8ce6fc97, before the work on speed | 278,000 | 83,000 | 30% | | 121,000 |
| 100 | 112b8d4e, with [the new choice of victims](cleaning-ahead.md) | 246,000 | 132,000 | 54% | 147,000; 110,000 | 104,000 |
| 500 | [0.4.0](scale-of-0.4.0.md), in shorter phases | 794,000 | 268,000 | 34% | | 368,000 |
| 500 | 5532576c | 878,000 | 544,000 | 62% | 658,000; 465,000 | 405,000 |

**The target of 70% is missed, and the rate was still falling at the end of the phase.** The last 5 s had 45% and 53%.

## What limited the first run

Clients wrote 306 MB/s, and the storage nodes 2,039. With 1% to 4% free, their own log cleaners relocated 327 MB/s, and they wrote 67 checkpoints a second, whose
serialization led their profile. Writes waited 1.9 s for the buffer, and gateways were a third idle. The second run had 105 MB/s and 36 checkpoints at 1.6 times the rate.

It then saturated its 8 workers, and half of its gateways got a third of the others' rate. [The bound on suspect nodes](cleaning-ahead.md) followed. On 500 machines,
the rates had one mode again, and 7% of the chunk reads were fallbacks instead of 24%. No run isolated that change.

## Where the time goes on 500 machines

The limits are [those of 0.4.0](scale-of-0.4.0.md#where-the-time-goes-on-500-machines): 240 MB/s for a gateway, which allows 4.1 million operations a second, and 6 ms for a write.

| Phase | Limit | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Create and attach 122 volumes | 0.01 s | 4.6 s | 4.9 s | 5.0 s | 0.1 s |
| Fill them: 3.2 GB of fragments | 13 s | 35 s | 42 s | 58 s | 16 s |
| Read them back during a rebuild: 2.3 GB | 10 s | 39 s | 44 s | 68 s | 23 s |

The creation took 0.8 s with 0.4.0. The cause was not examined. Durations are in ms, as the median and the slowest 1%, from histograms that end at 8.4 s.

| | 32 in flight, before cleaning | 32 in flight, in cleaning | 2 in flight, in cleaning |
|---|---|---|---|
| Each generator's rate: least, median, most | 3,086; 5,207; 7,712 | 1,690; 3,227; 4,737 | 1,522; 2,464; 3,779 |
| A write | 786 / 2,079 | 1,194 / 7,015 | 100 / 256 |
| The throttle, if any | None | 700 / 5,699, for half of the writes | None |
| Backpressure, if any | 387 / 1,652 | 987 / 7,369 | None |
| Waiting for its batch | 70 / 259 | 54 / 491 | 6 / 67 |
| 11 appends | 175 / 918 | 181 / 1,822 | 24 / 125 |
| The commit | 133 / 441 | 116 / 471 | 56 / 181 |
| A put, at its node | 81 / 1,884 | 26 / 7,070 | 6 / 202 |
| A read | 154 / 502 | 129 / 516 | 57 / 248 |

These are the mean shares of a machine's time, in percent. "Sending" is the tunnel process. The disk's share overlaps the others.

| Phase | Role | The node computes | Sending | Other | Stolen by the host | Idle | Disk busy |
|---|---|---|---|---|---|---|---|
| Before cleaning | Gateway | 24 | 21 | 23 | 27 | 5 | |
| | Storage | 18 | 19 | 30 | 17 | 16 | 40 |
| | Metadata | 17 | 13 | 15 | 11 | 44 | 11 |
| | Worker | 4 | 5 | 6 | 6 | 79 | |
| In cleaning, 32 in flight | Gateway | 21 | 19 | 21 | 20 | 19 | |
| | Storage | 20 | 19 | 30 | 17 | 15 | 39 |
| | Metadata | 18 | 13 | 16 | 10 | 44 | 9 |
| | Worker | 17 | 17 | 17 | 13 | 37 | |

- **Storage machines are as busy in cleaning as before it.** They now write 1.09 times what they receive, not 1.8, and cost 79 us for each operation, not 265.
- **The last ones were last because of a few slow storage machines.** Their puts took over 8 s in both deep phases. A destage took a median of 3.3 s, and a compaction 5.7 s, while workers were a third idle.
  The longest write of the overload took 18 s.

## Faults on 500 machines

Each gateway had 1,500 operations a second for 190 s, with 3% to 11% writable. A rack with 9 storage nodes, 3 metadata nodes and 2 workers was partitioned three times
for 15 s. Each change took 4 to 8 s to reach all machines. Then a gateway and 3 storage machines lost power, and the storage machines returned with blank disks.

| Gateways | Longest write | When, and why |
|---|---|---|
| 153 | Under 2 s, and 0.8 s at the median one | |
| 2 | 2.2 and 3.3 s | During the partitions |
| 7, with consecutive names | 11 to 15 s | At the end of the first partition only. They probably share a shard. One metadata machine lost 72% of its time to its host just then. **That it led their shard is not proven.** |
| 1 | 48 s | From 18 s before the first partition. Its machine was never idle, with up to half of its time stolen. |
| The one without power | 19 s | 13 s of them until its restart |
| 1 | Crashed | [In `pthread_detach`](bugs/detach-of-exited-thread.md), 33 s after the last fault. Its load, its 122 snapshots and one history with a volume on it have no result. |

So nearly all gateways no longer stall, as they did with 0.4.0, but **the target of no write over 2 s is missed**. On 100 machines, the longest write under the same
partitions took 0.4 s before the work on speed and 1.2 s after it, on a noisier set of machines.

`check` took 18 s under that load. The first partition began meanwhile, and it reported one unreachable node. After the rebuild, it passed in 4.5 s.

**The rebuild is slow with small chunks.** Three disks of 4 GiB, with about 76,000 chunks, took about 200 s on 500 machines, and over 200 s with 51,000 chunks on 100.
It did at most 1,200 chunks a second, and its limit was not examined.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| A few overloaded storage machines still hold up destages and compactions. | A put's p99 is 7 s, and its median 26 ms. | Find out why those puts were not redirected. |
| Cleaning adds bytes on storage machines that were already 85% busy. | Workers send 0.56 bytes for each byte that clients write, on top of the gateways' 2.8. | Copy less, or give the rig more storage machines. |
| The free space is seconds of writes, so the rate falls until the throttle holds it. | 19 GiB were writable, at 1.6 GB/s. | Measure a longer phase, on larger disks. |
| The rig gives Caldera a fifth of each core. | See the shares above. | None here. The rates say little about real machines. |
