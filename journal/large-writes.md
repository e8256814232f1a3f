# Large writes: disk buffers in huge pages

## Problem

1 MiB writes on 8 volumes at queue depth 8 reached 69% of the raw disk's bandwidth divided by 1.375.
The target is 80%.

The figures are from fio over NBD in runs of 2 s, on 12 nodes of 1 GiB with 8 full volumes of 512 MiB.
The cluster had 16 vCPUs, and compilers ran on the other 16. Variants alternated within one run.

## Profile

The gateway used 1.7 s of CPU for each GiB, so its three threads were half idle. In a profile with
the disks in RAM, `tcp_sendmsg` was 36% of it and `encode_chunk` 8%, with page faults at 6% of the
whole process. So the encoder was left alone. On the real disk, a put spent 22 ms in its node, and 94
were in progress: they waited for the disk.

## Attempts that failed

| Attempt | MiB/s without it | MiB/s with it |
|---|---|---|
| Eight gateway threads instead of four (an earlier, larger rig) | 710 | 705 |
| The rows and their record in parallel | 951, 940 | 1,000, 903 |
| The same at queue depth 1 on one volume | 145 | 160 |
| No flush of the rows, which bounds the gain of one flush for both | 951, 940, 1,090, 1,089 | 1,124, 1,009, 1,187, 1,026 |
| One chunk in flight for each volume instead of two: a third fewer disk writes | 951, 940 | 983, 959 |
| jemalloc's `thp:always` | 973, 1,090, 1,089 | 931, 753, 821 |

Two guesses were wrong: throttling for space, and the two durable writes of a put. The two variants of
the put were hacks of a few lines without recovery, and were not committed. Both can leave a record
that names torn rows, so a repeated put would have to verify them. A mean gain of 7% does not pay for that.

## The limit

fio's own bandwidth moved between 1,160 and 3,240 MiB/s from run to run, which was the clue. The virtio
disk has 256 descriptors and no indirect ones, and a request takes one for each physically contiguous
range of its buffer. With scattered 4 KiB pages, 1 MiB fills the queue.

| fio, 8 jobs, `O_DIRECT` | MiB/s |
|---|---|
| Durable writes of 1 MiB | 1,345, 1,521 |
| Durable writes of 260 KiB, beside 4 jobs with durable writes of 4 KiB | 1,405, 1,538 |
| The same without flushes of the large writes | 1,567, 1,462 |
| The same with flushes, at depth 32 instead of 8 | 1,531, 1,532 |
| The same from huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | **2,475, 2,644** |

The run with `thp:always` nearly hid this. Under load, only a quarter to a half of a node's heap was in
huge pages, probably because jemalloc splits them when it purges.

## Decision

A storage node takes RPC payloads, log batches and read buffers of 16 KiB or more from a
`DiskBufferPool` (67e32a3): slices of slabs that are mapped with `MADV_HUGEPAGE`. The pool holds at most
64 MiB, falls back to the heap, and unmaps a slab after 5 to 10 s without use, so an idle node pays
nothing. The other roles keep their buffers for too long for slabs.

| Pool switched within one process | Off | On |
|---|---|---|
| MiB/s | 791, 866, 825 | **1,574, 1,644, 1,656, 1,618** |
| Share of fio's 1,500 MiB/s in the same runs, divided by 1.375 | 73 to 79% | 144 to 152% |
| p99, ms | 118, 109, 137 | 77, 71, 76, 73 |
| Storage CPU seconds for each GiB | 2.04, 1.94, 1.84 | 1.68, 1.61, 1.62, 1.59 |

The share exceeds 100% because fio uses base pages. Against fio with huge pages in the table above, it is
87%. On a busier host, the starting commit gave 643 and 624 MiB/s, and the new code 1,275 and 1,227.
At 8b94d42, three runs gave 1,327, 1,455 and 1,459 MiB/s beside fio's 1,835, or 99 to 109%.
With the pool, the parallel record gave 1,564 MiB/s, no flush of the rows 1,750, and one chunk in flight
1,598, in one run each.

A disk without this descriptor limit will gain much less; none was available.

## Smaller and lone requests (not fixed)

| Sequential writes, MiB/s | Starting commit | With the pool and the shared journal | Disk bytes for each byte |
|---|---|---|---|
| 128 KiB, 8 x QD8 | 367, 418 | 426, 459 | 2.4 |
| 64 KiB, 8 x QD8 | 255, 289 | 311, 381 | 2.85 |
| 1 MiB, one volume at QD1 | 145, 164 | 147, 159 | 1.5 |

Requests below 256 KiB are written twice, to the journal and to a chunk. Sending 128 KiB requests
straight to chunks was slower, 333 against 397 MiB/s. It took three times the disk writes, and the
workers began to merge the small chunks. Not tried: choosing the path by the total size of a volume's
waiting writes.

## At full size

`bench/compare` at 17a4c59, with jobs of 8 s on a VM whose vCPUs waited for 13% of their time, gave only 840 MiB/s.
The guess was the disk's [slowdown under sustained writes](space-shortage.md#the-limit-the-disk-slows-down-for-seconds).
The same command and write path on a VM with almost no steal time gave **1,686 MiB/s**, beside fio's 1,557. The disk
wrote 2,150 to 2,540 MiB/s in every second. So neither the size nor the duration explains the first figure.

## Page faults of the pool stalled every node

When compaction started a burst, appends took a third longer and were hedged about 10 times a second, although
the nodes' own append times did not change. Two guesses were wrong. Foreground reads did not reconstruct around
false suspects: there was 1.0 node read for each chunk read. And the log cleaner was in no long iteration.

Samples between two `io_uring_enter` calls showed the cause: the kernel was zeroing a new huge page. The pool had
unmapped its idle slabs, and this VM returns free pages to its host. Since 51c138c, another thread touches a new
slab first, and buffers come from the heap until then.

| 40 s of the main job at 55,000 ops/s, 12 storage nodes | Before | After |
|---|---|---|
| Loop iterations of 3 ms or more | 43 | 7 |
| Those that were mostly a page fault | 18 | 0 |
| The longest, ms | 15.5 | 4 |

The first trace had about four times the steal time of the second, so only the second row is clean evidence.
