# Where the main job's time goes

```sh
bench/main-job --rate 50000 --warmup 20 --duration 40 --breakdown
```

The job ran at its full size, with its 22 processes on one otherwise idle VM of 32 vCPUs and one disk. Three runs alternated with
release 0.3.0 (4030d15). They end at 84% of the raw space, **before cleaning starts**, so the steady state is slower.
[scale-of-0.4.0.md](scale-of-0.4.0.md) has runs on separate machines. [slow-disks.md](slow-disks.md) has collapsed runs, and corrects
the disk's bandwidth below, which holds only for a burst.

## The limit

| | Limit | How it was counted |
|---|---|---|
| A write that waits for nothing | 1.2 ms | An append to 11 processes (0.68 ms), a Raft commit (0.46 ms) and the client's round trip (0.07 ms), each timed alone on this type of VM |
| A write at 50,000 ops/s, p50 and p99 | 4.5 and 7.5 ms | A minimal program with the same processes, messages, coding, encryption and disk writes, but no map or fault handling, on the same VM |
| A read there, p50 | 0.6 ms | The same |
| CPU time for each operation | 54 us | The same: storage 25, gateway 21, metadata 4, cleaning 4 |
| The disk's busy share | 45% | 440 of 2,900 MB/s, 7,700 of 30,000 durable writes a second, and 4,200 of 104,000 reads, added up |

## Before

| Each run | 0.3.0 | With one volume thread and parallel witnesses |
|---|---|---|
| Write p50, ms | 9.4, 9.0, 11.0 | 8.8, 9.4, **26.5** |
| Write p99, ms | 14.5, 13.8, 23.3 | 14.9, **57.7, 268** |
| Read p50, ms | 2.8, 2.6, 2.7 | 3.2, 3.7, **13.8** |
| Read p99, ms | 7.2, 7.0, 7.6 | 7.8, **33, 157** |
| Operations a second for each core | 10,641, 11,038, 8,000 | 12,126, 12,084, 12,506 |
| Steal time, cores | 0.01, 0.01, 0.16 | 0.01, 0.02, 0.03 |

The stages are in ms, as p50 / p90 / p99. The quantiles are interpolated in buckets whose bounds differ by a factor of 2.

| Stage | 0.3.0, first run | First run | Third run |
|---|---|---|---|
| **Write:** the oldest write of a batch waits for it | 2.9 / 3.9 / 5.4 | 1.7 / 3.4 / 4.0 | 2.9 / 8.7 / 16 |
| All 11 appends, at the gateway | 2.8 / 3.9 / 6.0 | 2.8 / 3.9 / 7.0 | 6.1 / 16 / 31 |
| One append, at its node | 0.9 / 1.8 / 3.1 | 1.1 / 1.9 / 3.1 | 1.6 / 3.4 / 5.8 |
| The commit, at the gateway | 3.3 / 6.5 / 8.0 | 2.9 / 5.2 / 7.9 | 6.0 / 14 / 27 |
| Its Raft round, at the leader | 0.9 / 1.9 / 3.6 | 1.7 / 3.4 / 4.7 | 2.6 / 4.1 / 7.7 |
| The witnesses, after that round | Not counted | 0.06 / 0.8 / 2.0 | 0.1 / 1.4 / 3.8 |
| **Read:** its confirmation, at the gateway | Not counted | 1.1 / 1.9 / 3.7 | 2.5 / 8.1 / 19 |
| A disk read at its node, for 27% of the reads | 0.5 / 1.0 / 1.9 | 0.8 / 1.7 / 2.0 | 1.4 / 3.1 / 4.0 |

The next table is of the first run, in cores. The first four columns split the CPU time by the kernel stacks that `perf` sampled.

| Role | User code | Network stack | Disk stack | Other kernel | Runnable, without a core | Waits for the disk | Otherwise waits for |
|---|---|---|---|---|---|---|---|
| Gateway | 0.81 | 0.69 | 0 | 0.16 | 0.31 | 0 | Almost nothing: its volume thread is saturated |
| 12 storage nodes | 0.98 | 0.25 | 0.24 | 0.24 | 0.77 | 44% of each node's time, in log writes | The next batch |
| 7 metadata nodes | 0.42 | 0.19 | 0.05 | 0.11 | 0.26 | 16% of each node's time; 4 of them write nearly all | The next commit |
| Worker | 0.01 | 0 | 0 | 0 | 0.01 | 0 | Garbage to clean |

### Why the last ones were last

**The regression of the latency is most likely the gateway's one volume thread.** No run removed the witnesses or the paced destages. In the slow run, the servers
needed 0.5 to 0.9 ms more for a stage, and the gateway saw 3 ms more. Even a confirmation, which touches no disk, took 2.5 ms. A profile on another
machine showed the thread 93% busy, at 18 us for each operation, mostly in cache misses. So a slightly slower host puts it behind.
Release 0.3.0 had spread this load over several threads, at a higher cost.

The parallel witnesses lengthen the Raft round by 0.8 ms on the shared disk, and shorten the commit by 0.4 ms.

## After

The same command ran on another VM of that type, with [prefetching](gateway-cache-misses.md), a
[longer interval for slow writes](batch-pacing.md#half-of-a-slow-write) and the servers' changes in `server-cost.md`.

| Each run | 0.3.0 | After | The limit |
|---|---|---|---|
| Write p50, ms | 8.7, 9.4, 9.6 | 7.9, 7.8, 9.2 | 4.5 |
| Write p99, ms | 17.3, 109, 23.3 | 14.2, 14.3, 26.0 | 7.5 |
| Longest write, ms | 226, 322, 111 | 24, 23, 169 | |
| Read p50, ms | 2.5, 2.7, 2.7 | 2.9, 2.9, 3.2 | 0.6 |
| Read p99, ms | 8.8, 9.2, 7.9 | 7.3, 7.3, 8.8 | 2.4 |
| Operations a second for each core | 11,367, 10,989, 10,308 | 12,457, 12,502, 12,506 | 18,500 |
| Steal time, cores | 0.01, 0.01, 0.11 | 0.01, 0.01, 0.01 | |

| Stage, in ms as p50 / p90 / p99 | First run | Third run |
|---|---|---|
| **Write:** the oldest write of a batch waits for it | 1.7 / 3.3 / 4.1 | 1.9 / 3.6 / 5.2 |
| All 11 appends, at the gateway | 2.7 / 3.8 / 6.3 | 2.9 / 4.0 / 8.2 |
| One append, at its node | 0.9 / 1.8 / 2.2 | 1.2 / 1.9 / 5.7 |
| The commit, at the gateway | 2.7 / 4.0 / 7.6 | 3.0 / 5.5 / 8.2 |
| Its Raft round, at the leader | 1.6 / 3.0 / 4.1 | 1.8 / 3.6 / 6.8 |
| **Read:** its confirmation, at the gateway | 0.9 / 1.8 / 3.5 | 1.0 / 1.9 / 3.8 |
| A disk read at its node | 0.7 / 1.5 / 2.0 | 0.8 / 1.8 / 18 |

| Cores, in the first run | User code | Network stack | Disk stack | Other kernel | Runnable, without a core | Waits for the disk |
|---|---|---|---|---|---|---|
| Gateway | 0.74 | 0.70 | 0 | 0.14 | 0.29 | 0 |
| 12 storage nodes | 0.94 | 0.23 | 0.23 | 0.25 | 0.82 | 41% of each node's time |
| 7 metadata nodes | 0.38 | 0.21 | 0.05 | 0.10 | 0.26 | 16% |

The slow writes of the third run waited for the shared disk: reads at the nodes got slow, and confirmations did not. The volume thread
fell behind in none of the three runs, but that is few, and it is still about 80% busy.

**The p50, the p99 and the CPU time are within twice the limit in the two calm runs, and the read p50 is not. The targets of 20,000
operations for each core and of a p99 of 10 ms are missed at this rate.**

### Other rates

This is **one run** of `bench/main-job --rate 90000,120000,25000,20000,15000,10000,5000 --warmup 2 --duration 8`, which ended at 84% of the raw space.

| Offered ops/s | 5,000 | 10,000 | 15,000 | 20,000 | 25,000 | 90,000 | 120,000 |
|---|---|---|---|---|---|---|---|
| Served | All | All | All | All | All | 63,900 | 99,100 |
| Write p50 / p99, ms | 4.9 / 7.4 | 5.1 / 7.7 | 5.6 / 9.3 | 5.3 / 8.7 | 5.6 / 9.0 | 730 / 6,300 | 900 / 5,200 |
| Operations for each core | 2,519 | 4,070 | 4,874 | 7,504 | **8,593** | 18,771 | 21,670 |

So 25,000 ops/s had a p99 under 10 ms for 8 s. A steady state with cleaning was not measured there. The phase at 90,000 followed the prefill, and
served less than the next one. The cause was not examined.

## With cleaning

Commit 72802728 alternated with 0.3.0 in runs of `--rate 50000 --warmup 45 --duration 60`, which reach 92% of the raw space.

| Each run | 0.3.0 | 72802728 |
|---|---|---|
| Operations a second for each core | 10,017, 10,636, 10,500 | 11,483, 11,647, 11,827 |
| Write p50, ms | 11.0, 9.6, 9.2 | 9.7, 10.0, 8.3 |
| Write p99, ms | 33, 74, 17 | 17, 27, 15 |
| Longest write, ms | 139, 217, 61 | 29, 178, 34 |
| Read p50, ms | 3.3, 2.7, 2.6 | 3.3, 3.5, 2.9 |
| Steal time, cores | 0.84, 0.01, 0.01 | 0.02, 0.01, 0.00 |

The gain of 11% is mostly the metadata nodes'. The write p50 is no better, and reads are slower.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A batch has a high fixed cost, and waiting for a larger one adds latency. | 8,000, 9,800, 12,100 and 16,700 operations for each core at 25,000, 35,000, 50,000 and 70,000 ops/s. In that earlier sweep, no median p99 was below 12 ms. |
| Most of the volume thread's time does not depend on the rate. | It is 79% busy at 25,000 ops/s and 87% at 70,000. With all sends offloaded above 50%, it is still 67% busy at 25,000. |
| Each reply of a node or shard therefore waits for that thread. | A confirmation takes 1.0 ms, and a whole uncached read on an idle gateway 0.3 ms. A write has two such round trips. |
| Replies to clients and appends wake sleeping processes, which is expensive in a VM. | The senders take 14 of the gateway's 33 us. |
| All nodes of this rig share one disk. | The 11 appends take 2.5 ms, and their mean at the nodes is 1.0 ms. |
