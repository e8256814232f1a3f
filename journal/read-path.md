# The read path

On the main job, reads cost the gateway 14 us for each operation, and 34% of them missed. An uncached read took 34
coroutine frames, 33 allocations and 6 copies, and even a hit walked the map.

All times here are from a development build, on 9 to 12 cores of a machine whose other cores were compiling. Only
alternating phases of one run can be compared.

## A resumable lookup and pooled reads

A second, synchronous lookup beside the coroutine would have duplicated the rules for destages and flattening. A
lookup that restarts after each load is quadratic for large intervals, and must pin every page that it has passed.
So the one lookup is a state machine, which a coroutine resumes only if something must be loaded.

In a profile of the quarter-size main job, starting reads and handling their replies is 7.6% of the gateway, or
2.1 us for each operation. That excludes the sockets, so it is not comparable with the 14 us. The rewrite's gain by
itself was not measured.

## A cache of volume blocks

The old cache was keyed by chunk and offset. Overwritten blocks stayed in it, and destages and relocations lost
blocks. The new key is the view and the volume's block. Each committed write now costs a hash lookup (1.25% of the
gateway), two snapshots of one volume no longer share blocks, and a volume that changes threads starts cold.

Eviction is S3-FIFO, and a block keeps its use count through the write buffer. SIEVE was rejected on paper: without
ghost entries, a new working set does not displace an old one.

29 to 33% of the main job's blocks miss, counted in blocks and not in requests. A cache of that size that held
exactly the most popular blocks would miss 25%, by calculation, so little is left to gain.

Tests that wrote, destaged and read back would no longer have reached the disks. A cache size of 0 now disables the
cache, and the gateway's tests use that.

## Carrying reads on appends

Means of five phases of 1 s each, at 50,000 operations a second. The standard error is about 1 us.

| A read waits | Storage, us | Gateway, us | Storage wakeups a second | Mean of all reads, ms |
|---|---|---|---|---|
| Never | 39.5 | 30.3 | 21,300 | 0.51 |
| Until the end of the batch interval, if its volume has writes in flight | 37.5 | 29.8 | 19,000 | 0.74 |
| Up to 3 ms, on that condition | 35.9 | 29.7 | 18,300 | 0.81 |
| Up to 4 ms, always | 35.9 | 28.7 | 18,300 | 0.84 |

Read p99 did not change measurably. An earlier run on a busier machine showed no gain. The third rule was chosen,
and further limited to queued batches after one of at least 10 volumes; that form was not timed. Only the 11 nodes
of the journal's placement get appends, so a large cluster gains nothing from this.

## Polling at queue depth 1

Uncached 4 KiB reads with fio, in three rounds:

| Who polls instead of sleeping | p50, us | Server CPU, us |
|---|---|---|
| Nobody | 440, 412, 436 | 435, 381, 410 |
| The node, for its disk | 502, 383, 449 | 488, 361, 381 |
| The gateway, for the node | 371, 342, 379 | 566, 493, 566 |
| Both, and the gateway for the client | 272, 301, 264 | 547, 562, 557 |
| A later run: nobody | 358, 457, 367 | 322, 352, 293 |
| A later run: `BusyPoller` | 293, 395, 259 | 532, 493, 459 |

A fifth less latency costs half as much CPU again. So only a thread with no other work polls, and only while both
peers answer within 300 us.

## Overload

With 40 volumes on the real disk, three times the peak of 82,000 reads a second was served at 21,000. The same run on
a tmpfs lost nothing, and neither did the simulated nodes, whose queues are fair. Counters showed 30,000 reads in the
disks' queues, with latencies from milliseconds to seconds. A quarter of the reads were reconstructed, which took three
quarters of the disk reads.

Each thread now has at most 32 reads or reconstructions in flight for each node. The others wait in the gateway, where
no hedge timer runs. One run then served 87,000 at three times its peak of 85,000.

## Against the targets

Single runs of 2 to 5 s. The first three are `bench/compare` with volumes of 256 MiB.

| | Measured | Target |
|---|---|---|
| Uncached read at depth 1, p50 | 0.285 ms | 0.22 ms |
| 4 KiB reads, 8 x QD32 | 79,000 a second, 75% of the raw disk | 90% |
| 1 MiB reads | 1,967 MiB/s; the raw disk did 1,067 | 90% |
| Read p99 with three nodes down | 1.3 times at 15,000 reads a second; 1.8 times at 20,000, in a later run | 1.5 times |

4 KiB reads are bound by rows that span two disk pages ([read-throughput.md](read-throughput.md)). Aligned blocks were
not built. A reconstruction still uses a coroutine for each of its 8 fragments.
