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

## Other loads

These are medians of three alternating runs on the same type of machine, at a quarter of the size. The fio jobs of
`bench/compare` ran for only 2 s each, so they include the time in which the gateway spreads its volumes over threads.
Neither Ceph nor the raw disk ran.

| | 0.1.0 | 5771207 | Target |
|---|---|---|---|
| 4 KiB read, QD1, p50, ms | 0.32 | 0.26 | 0.22 |
| 4 KiB write, QD1, p50, ms | 2.15 | 1.86 | 1.3 |
| 4 KiB reads, 8 x QD32, ops/s | 101,200 | 111,900 | |
| 1 MiB reads, MiB/s | 2,046 | 2,735 | |
| 1 MiB writes, MiB/s; p99, ms | 1,171; 106 | 1,203; **484** | |
| One volume, 4 KiB writes at QD16; QD128, ops/s | 5,005; 28,900 | 5,816; 33,300 | 10,000; 60,000 |
| 70/30 Zipf, 8 x QD32, ops/s; us for each | 67,100; 83 | **62,800**; 80 | |
| Uniform 4 KiB writes, 8 x QD32, ops/s; p99, ms | 45,400; 11 | **41,100**; **74** | |
| The main job's mix at depth 64 for 4 s, without snapshots: ops/s; for each core; write p99, ms | 124,700; 16,100; 44 | 141,900; 17,800; **164** | 150,000 ops/s |

The bold figures are regressions, and their causes are not known. The suspects are larger and paced destages, migrations
between threads, and the longer interval between the batches of several threads. The last row's worst run served 116,000 ops/s.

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
