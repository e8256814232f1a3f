# The speed of the rewritten data path

## The main job

`bench/main-job --rate 50000 --warmup 60 --duration 60` ran alternately with 1b5aae5 and a8c2afd, on an otherwise idle
32-vCPU VM with under 0.02 cores of steal time. The floor program, with carried reads, ran for 5 s before each run of the latter.

| Three runs each | 0.1.0 | a8c2afd | Floor | Target |
|---|---|---|---|---|
| Operations a second for each core | 8,561; 8,277; 8,546 | 13,024; 14,216; 13,140 | 23,500; 21,700; 22,500 | 20,000 |
| Write p50, ms | 8.3; 8.5; 8.4 | 8.7; 7.0; 7.7 | 3.9; 4.5; 4.0 | 4 |
| Write p99, ms | 80; 281; 106 | 110; 30; 47 | 6.4; 7.7; 6.6 | 10 |
| Read p50, ms | 0.38; 0.42; 0.39 | 0.89; 0.71; 0.85 | | |
| Median us: storage, gateway, metadata, worker | 49, 49, 11, 9 | 32, 31, 10, 4 | 18, 19, 4, 4 | |
| Raw space used at the end | 86% | 93% | | |

**The gain is 1.54 times, not 2.5, and the cost is still 1.7 times the floor's.** No write was throttled and none waited for
buffer space, so the cause of the p99 is unknown. It was 11 to 13 ms in [short runs before compaction](batch-pacing.md#threads-share-one-rate-of-batches).

## What went wrong

- Each role was measured by itself, on cores that compilers also used. Together, on an idle machine, they first
  took 120 us, because the gateway's threads had multiplied the batches.
- Removing coroutines, allocations and protobuf gained little in the [storage node](storage-hot-path.md) and nothing in the
  [commit](commit-path.md). Their cost follows the number of wakeups.
- The bytes for each written byte were measured on a tmpfs, and at rates that were not always sustained.

## The next three changes

1. One stream of batches that several gateway threads fill. One thread alone took 55 to 59 us before compaction, where two
   take 70, and two streams double the wait for a batch.
2. Find the stalls behind the p99 in the steady state, from the benchmark's timeline and the stage histograms.
3. A commit takes about 1 ms of CPU time, and the floor's under 0.5 ms.
