# The server side of a write's two durable rounds

## Problem

A 4 KiB write at queue depth 1 took 1.7 to 2.1 ms and 2.9 to 3.7 ms of server CPU time, where one
durable write takes 0.12 ms. The target is 1.3 ms, and 10,000 writes a second at depth 16 need 1.6 ms.
On the main job, storage and metadata nodes used 81 us for each operation; all roles may use 28.

**All three targets are still missed.** The latency at depth 1 did not improve. What did: a periodic
commit stall of 70 to 110 ms is gone, and two changes each save a tenth of the metadata CPU time.

Everything ran on 16 of 32 vCPUs, with compilers on the others. Identical clusters that take turns
differ by up to 10%. Clusters that are **loaded at the same time** agree within about 3% in CPU time,
so the CPU comparisons use four at once. That also slows their shared disk.

## Timeline of one write

The median of 57 writes in a `perf record` of the scheduler, block and io_uring tracepoints, at 883ecb6.
The trace and the busy host stretch it to 3.4 ms.

| Time, us | Step |
|---|---|
| 0 to 160 | The client sends. The gateway wakes, and codes the block. |
| 160 to 460 | 11 sends, 25 us each. |
| 230 to 720 | Each node starts 35 to 170 us after its wakeup, and issues its write about 100 us later. |
| 660 to 1,700 | **One CPU** completes 11 data writes, 2 inode writes and 6 flushes. |
| 1,700 to 2,020 | The last nodes wake and reply. The gateway wakes, and sends the commit. |
| 2,020 to 2,520 | The leader and then three followers wake, and issue their writes. |
| 2,450 to 3,010 | The same CPU completes 4 data writes, 2 inode writes and 3 flushes. |
| 3,010 to 3,400 | A follower, the leader, the gateway and the client wake, one after another. |

The disk has one virtio queue, a write-back cache and no FUA. Its interrupts, and the kernel workers that
finish each `RWF_DSYNC` write, all run on one CPU. The ext4 has no journal, so a durable write also stores
the inode whenever the modification time has changed. A durable write is thus two or three device round
trips in a row, and a client's write causes about 95 wakeups.

These suspicions were wrong: no request went to io-wq, there was no journal commit, each batch was one
write, and no message carried only a commit index.

## The floor

`bench/micro/write_floor.cc` (target `write_floor`) has the same 17 processes, messages and durable
writes, and does nothing else. Medians in ms, from three alternating runs:

| | Moderately busy host | Very busy host |
|---|---|---|
| Messages only | 0.84, 0.72, 0.73 | 1.04, 1.31, 1.53 |
| Messages and durable writes: the floor | **1.98, 1.79, 1.66** | 2.64, 2.80, 2.95 |
| Caldera at 883ecb6 | 2.49, 2.39, 2.13 | 4.06, 5.05, 4.03 |
| With the Raft changes below, and the gateway's shared batch | 2.26, 2.33, 2.42 | 4.65, 5.11, 4.72 |

The floor is above both 1.3 and 1.6 ms. It was not measured on an idle host. The rest is spread over
nine steps in user space of 35 to 120 us each. No function has more than 3% of their samples.

## Attempts at the latency (all rejected)

Commit 3dd944d has the ways to write, polling, the second log write and deferred application, and
d738a3d removes them. Each figure is the median of 4 to 9 alternating phases.

| Way to write durably | Minimal program, two rounds only, ms | Depth 1, ms | At 30,000 ops/s: write p50, ms | Storage CPU for each operation, us |
|---|---|---|---|---|
| io_uring with `RWF_DSYNC` (kept) | 1.77 | 2.00 | 5.9 | 60 |
| A write and then `fdatasync`, both on io_uring | 2.00 | 2.42 | 6.8 | 84 |
| Blocking `pwritev2` in the event loop | 1.79 | 2.16 | 7.3 | 63 |
| Blocking `pwritev2` on a thread | | 2.26 | 7.5 | 77 |
| `IOSQE_ASYNC` | 1.89 | | | |
| Linux AIO | 1.71 | | | |
| A blocking write, and then `fdatasync` of another, clean file | 1.54 | | | |

Only the last avoids the inode write. It relies on the file system flushing the whole device, and on
the data needing no metadata. Neither is promised, so it could lose acknowledged data.

| Other attempt | Before and after | Verdict |
|---|---|---|
| Pinning each node to a core | 2.72 and 3.05 ms | No gain |
| Huge pages for the heap | 2.72 and 2.92 ms | No gain |
| Huge pages for the code, against suspected TLB misses | 2.00 and 2.00 ms | No gain |
| Keeping all processes off the interrupt CPU, at 30,000 ops/s | 4.62 and 4.49 ms | Noise |
| A follower submits its write before it applies earlier entries | 2.65 and 2.42 ms; under load 11.5 and 11.7 | Noise |
| Two log writes in flight, at 50,000 ops/s | 5.90 and 5.87 ms | With one gateway, an append waits only 0.1 ms for the previous write |
| The same at depth 16 | 5,280 and 6,120 ops/s | Mostly noise: that cluster was also 10% faster at depth 1, which has no second write |
| Every loop polls for 100 us before it sleeps | 2.65 and 2.52 ms; 5,280 and 6,040 ops/s | 1.7 times the CPU time |
| Every loop polls for 2 ms, so none sleeps | 2.65 and **1.54 ms**; 5,280 and **8,810 ops/s** | 23 ms of CPU time for each write at depth 1 |

So wakeups are 1.1 ms of a write, and even 14 polling cores do not reach the targets.

## Stalls

**Metadata checkpoints.** All seven replicas reached 64 MiB of log at about the same time. Each then
grew its file, by writing zeros, and wrote its tails. Every log write waited for any pending growth.
Now each replica draws its own checkpoint position (b063c75). A file keeps 4 MiB free for the log, and
restores that reserve in paced increments of 256 KiB, which no log write awaits (1e2c2ea).

The test writes 175,000 blocks to fill the tails, and then 4,000 discards a second for 13 s, which
include the first checkpoint. Discards need only the commit.

| Variant | p99, ms | Maximum, ms |
|---|---|---|
| Neither (883ecb6) | 85, 49, 54 | 109, 71, 85 |
| Growth ahead of demand only | 18, 49 | 72, 82 |
| Staggered checkpoints only | 21 | 71 |
| Both | **6.4, 2.4, 3.0** | **13, 11, 10** |

A first test with discards alone showed no stall, probably because their tails stay short.

**Long loop iterations** were found by counting the CPU samples between two `io_uring_enter` calls. A
shard's tail was one vector, which commits reallocated and destages copied. In 18 s at 40,000 ops/s, those
two commands caused 57 iterations of 1.5 to 5 ms. With tails in pages (b2de9dd), 8 s at 70,000 ops/s had
two, of at most 2 ms. The second trace had a quieter host. Nearly all other long iterations, about 7 a
second over 19 processes and at most 3.5 ms, are in socket reads and in the kernel. They remain.

## CPU time

| Change | Gain by itself | Verdict |
|---|---|---|
| A commit is late after three times the mean latency, and at least 3 ms. Under load, commits had often exceeded the fixed 3 ms, and gone to every follower. | Metadata 35.8 to 32.1 us; write p50 12.1 to 12.6 ms, p99 26 to 30 | Kept |
| Lazy followers get entries every 50 ms, not 20 | Metadata 32.1 to 29.5, and 35.3 to 31.5 us | Kept |
| Every 100 ms | 35.3 to 31.9 us | No better |
| A hash table in front of the node's segment index | 1,420 to 1,377 ns for each extent | |
| Prefetching the segments of an append | 1,420 to 1,372 ns | |
| Both | 1,420 to 1,161 ns; storage 36.6 to 35.0 us | Kept |
| A B-tree for the log's zones, which the cleaner scans | Not measured. The scan was 1 to 2% of a node. | Kept |
| Prefetching the maps of a commit (3dd944d) | 883 to 753 ns for each map, or 1% of the role | Removed |
| Followers apply entries every 20 ms (3dd944d) | Metadata 32.1 to 31.6 us | Removed |
| Deletions and chunk records wait up to 5 ms to share an append's log write (305b652) | 9% fewer log writes, but the same CPU time (35.2 and 35.1 us) and p99 (9.8 ms). Puts took a third longer, and the model test found one that overtook a deletion. | Removed by 6a31495 |

A profile at 70,000 ops/s, with about 300 batches a second, before the index changes:

| Share of the role, % | Storage | Metadata |
|---|---|---|
| Submitting disk writes, in the kernel | 17 | 10 |
| Sending, with the wakeup of the receiver | 6 | 15 |
| Receiving, in the kernel | 10 | 8 |
| Decrypting | 5 | 1 |
| Accepting extents: index, checksums, copy to the log | 12 | |
| Sealing the log batch | 2 | |
| Parsing and applying commands, on seven replicas | | 12 |

The work for each entry is about an eighth of either role. The limit is the fixed cost of a batch. At
depth 1 that is 1.5 to 2.1 ms in storage nodes and 1.0 to 1.4 ms in metadata nodes, and the minimal
program already needs 1.7 ms for the same 15 durable writes. At 365 batches a second, 1.7 ms alone are
12 us for each of 50,000 operations. Only larger batches lower that.

One run of the main job at 40bf3d5, at 50,000 ops/s with volumes of half the size, had a mean append of
1.0 ms and a mean commit of 1.7 ms, with 38 us in storage nodes and 12 us in metadata nodes. Most of the
fall from 64 and 17 us comes from the gateway's larger batches.

## Left as it is

- A checkpoint serializes each map's whole tail in one loop iteration.
- A read error during recovery stops the node, even if it lies past the end of the log or beside the
  superblocks. Taking it for the end of the log could drop durable records.

## What the floor means for closed loops

A job with N writes in flight completes N for each latency. On a quiet host, one volume had a p50 of 1.78, 2.21 and
3.36 ms at depths 1, 16 and 128, and 8 volumes at depth 32 had 4.29 ms.

| Target | Mean write latency that it needs | Writes in flight |
|---|---|---|
| One volume, 10,000 a second | 1.6 ms | 16 |
| One volume, 60,000 a second | 2.1 ms | 128 |
| 30 times Ceph's 3,100 uniform writes | 2.8 ms | 256 |
| 40 times Ceph's 3,500 operations, 70% of them writes | Under 2.6 ms | Under 256 |

The floor for one write of 512 bytes is 1.2 to 1.7 ms on such hosts. That leaves about 1 ms to receive, code, encrypt,
send and store up to 1 MiB, where the disk alone needs 0.7 ms. [Deeper pipelines](batch-pacing.md#a-second-batch-of-32-blocks)
and [polling](#attempts-at-the-latency-all-rejected) did not get there.
