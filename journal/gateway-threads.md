# Three gateway threads by default

## Problem

Gateway threads share nothing, so each sends its own journal batches and commits. A batch costs about
1 ms of CPU time across the cluster and 15 durable writes, however small it is. More threads therefore
mean more capacity, and also more batches that queue on the same disks.

## Measurements

The main job at commit befee6d on an otherwise idle 32-vCPU VM. One run for each thread count, with
phases of 25 s in this order, after a first phase at 70,000 ops/s. The lower rates include compaction
that was catching up. Each cell has operations for each core second, and write p50 and p99 in ms.

| Offered ops/s | 2 threads | 3 threads | 4 threads |
|---|---|---|---|
| 70,000 | 12,259; 17, 56 | 9,539; 11, 33 | 8,497; 14, 37 |
| 50,000 | 7,887; 12, 32 | 6,771; 11, 27 | 6,164; 13, 40 |
| 30,000 | 5,067; 7.6, 24 | 4,833; 10, 48 | 4,242; 8.5, 38 |
| 20,000 | 3,755; 5.4, 12 | 3,180; 7.5, 15 | 2,908; 6.5, 12 |
| Served of 120,000 | 61,086 | 62,771 | 63,274 |

The last row does not depend on the threads: the disk and compaction set it. The first phase of all three
runs had a p99 of 3.7 to 5.6 s. It began 3 s after the prefill of 10 GiB, and its cause was not found.

Without compaction, and with compilers on half of the machine, one thread saturated at 40,000 ops/s, two
at 72,000, and four served 88,000. A saturated thread costs 25 us for each operation, and a lightly loaded
one up to four times as much, because it sends smaller batches and wakes up for single requests.

## Decision

Three. Two threads are the cheapest, but they are 96% busy at 60,000 ops/s on a loaded host, and would
be the limit on any faster disk. Four gain nothing on this one. A hypervisor's own gateway, with a few
thousand operations a second, should set `thread_count = 1`.

The price shows in `bench/compare`. From four threads at 958d397 to three at 028fc4e, in single runs on
different hosts and with other changes between them, the mixed job kept its 53,000 ops/s with 112 us of CPU
in place of 154, but 4 KiB reads fell from 96,500 to 88,100 a second, uniform writes from 42,800 to 38,000,
and 1 MiB reads from 1,688 to 1,486 MiB/s.

One shared gateway against many small ones was not run by itself. Threads share nothing, so the cost
should follow their total number.

## Not built

One thread could send the batches of all. By the costs above it would save about a seventh of the CPU
time at 70,000 ops/s and a third at 30,000. The threads would have to share a placement, and so their
failure detection and hedging; otherwise each round would wait for the slowest of 33 nodes. The
simulator runs one thread, so it would not cover that code.
