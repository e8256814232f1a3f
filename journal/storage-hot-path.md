# A storage node's cost follows its wakeups

## Problem

On the main job, the storage nodes took 50 us for each operation, where the floor program takes 18 to 21 and the
budget is 16. User space had 45% of that, in functions of under 1% each.

The figures are from the main job at a quarter of its size and 50,000 ops/s, on 12 cores, with compilers on the
other cores. The gateway changed between runs, and sent 2,500 to 9,700 appends a second, so only figures of one
run compare. Variants alternated in phases of 1.7 s. The standard error of their means is 1 to 3 us.

## The rewrite

Appends and reads have fixed layouts, and disk requests and log writes complete by callback. An append or a small
read takes no coroutine and no protobuf, and reuses the buffer of the last one. The index is a hash table: the B-tree
had only four chunks in a node. An extent takes 16 bytes instead of 40, on the wire, in the log and in the summary.

**It gained little: 47 us with the former gateway**, in one profiled run on a busy machine. User space fell from 45% to 42%.
The wrong guess was that the node's own layers made up that half. A later profile, at 40 us and 5,900 appends a second:

| | % |
|---|---|
| Kernel: disk submission / send / sleep and wakeup / receive / other | 19 / 10 / 9 / 7 / 7 |
| Copies, cipher and checksums | 11 |
| OpenSSL's records, RPC, event loop and ring | 16 |
| Allocator, buffers, libc and other | 10 |
| `storage` and `wal`, with the index and the log cleaner | 11 |

## Single changes

| Change | Storage CPU without and with it, us | Other effects | Kept |
|---|---|---|---|
| A paced transfer starts with the next append, instead of after its pause | 33.3 to 28.8; 42.9 to 38.8 | Mean append time 0.05 to 0.2 ms longer. A quarter fewer bytes were read, so compaction may have fallen behind. | No: frequent appends would end all pauses. |
| The pause is extended to the next append, by at most 3 ms | 57.7 to 55.2 | 6% fewer wakeups. Mean append time 2.47 to 2.62 ms. | Yes |
| Background records wait for the next append, and reads share its wakeup | 42.6 to 42.9 | 13% fewer durable writes, 9% fewer wakeups. Mean append time 1.44 to 1.59 ms. | Yes |
| Slices of 256 KiB instead of 128 | 33.3 to 29.9; 42.9 to 42.0 | Appends above 4 ms: 0.7 to 2.3%; 4.8 to 6.9% | No |
| Short pauses accumulate to 2 ms | 42.9 to 43.3 | 5% fewer wakeups | No |
| Full pauses on nearly full disks | 33.3 to 34.0 | Appends above 4 ms: 0.7 to 0.6% | No |

## Log garbage on full disks

Compaction keeps 2 to 4% free, and the cleaner tolerated half of that as garbage, beside a journal of 5%. So it copied
data that destaging was about to free. A busy log now tolerates as much garbage as it has live data, while writes are not
near their throttle. One run each, with disks of 512 MiB in memory:

| | Before | After |
|---|---|---|
| Copied by the cleaners, MB/s | 102 | 10 |
| Checkpoints a second | 90 | 35 |
| Disk bytes for each written byte | 3.83 | 3.09 |
| Storage CPU, us | 40.0 | 31.3 |

With a small journal, the log's reserve and the garbage that it always tolerates are 10 zones, just under 1% of a disk of 1 GiB.

## Aligned blocks (not built)

| Thousands of random disk reads a second, 8 x QD32 | |
|---|---|
| fio, 4,096 bytes at multiples of 4,096 | 97, 102, 94 |
| fio, 4,608 bytes at multiples of 512, as a row needs | 61, 66, 71 |
| fio, 8,192 bytes at multiples of 4,096 | 76, 80, 80 |
| Caldera, sectors / whole pages, alternating every 0.2 s | 76 / 79, with samples from 67 to 93 |

In the last run clients got 80,000 reads a second, and the raw disk gave 96,000. So alignment could gain 20% here, although
fio suggests 48%. It would add a checksum of 4 bytes for each block to map entries of about 8, which may cover many
blocks, and parity rows would still need checksums of their own.

The same run wrote 986 MiB/s in 1 MiB requests, beside the raw disk's 1,219, and read 1,967, beside 1,176.

## Also not built

| Idea | Reason |
|---|---|
| Several log writes in flight | An append waits 0.1 ms for the previous write with one stream of batches, and 0.5 ms with two. But a later batch would no longer [prove damage](log-layout.md), on which recovery relies. It is the next step for many gateways. |
| One checksum pass | All checksums, including those of puts, are 2.3%. The batch's checksum must cover the data to expose a torn write. |
| Registered files and buffers | Their lookups are 0.5% and 0.9%, and buffers count as locked memory. |
| Log writes of single sectors | Padding averages 2 KiB, beside appends of 25 KiB or more. |
| Puts that share the log's flush | Their syncs are a tenth of the flushes or fewer. |

## What is left for each wakeup

The main job at a quarter of its size, on 10 cores of a shared machine, while every commit still had a witness round.

A trace of 4 s showed 18,100 wakeups a second in the 12 nodes. Input caused 7,700, log writes 6,300, reads 1,200, and the slices
and syncs of puts 430. The others served several of these. So an append has its minimum of two wakeups, and timers,
sweeps and checkpoints do not count. A wakeup takes about 100 us:

| | % |
|---|---|
| Kernel: disk submission / send / receive / sleep and wakeup | 17 / 12 / 5 / 8 |
| Copies / cipher / checksums | 7 / 7 / 3 |
| OpenSSL's record layer | 10 |
| Our code and the rest, with no function above 1.1% | 31 |

| Attempt | Result |
|---|---|
| Functions ordered by a profile of all roles, with `-ffunction-sections`. The 1,080 hottest then span 240 pages instead of 586. | 89-92 us beside 91-93, and with the groups exchanged 81-85 beside 81-83. The guess of one TLB miss for each page was wrong, or such misses are cheap. |
| glibc copies with vectors instead of `rep movsb`, by a tunable. On this CPU, that instruction falls from 33 to 1.9 GB/s if the destination's page offset is 8 bytes above the source's. | The share of copies fell by about 2 points, from 10%. Node totals did not separate. Not kept. |
| [Our own TLS records](tls-records.md), and [cipher](tls-cipher.md#cpus-without-avx-512) | 13 to 15%, and 5%. Both were removed. |

Once the witnesses received commits beside the Raft round, the nodes had 11,800 wakeups a second and took 28 to 32 us for each operation.
Copies, cipher and checksums were then a quarter of that. Not tried: decrypting an append into its log batch, which would save one copy of 2%.

## What makes a durable write slow

In that trace, 42,800 writes of storage and metadata nodes had a median of 0.7 ms, of which the disk took 0.12 ms for the data and 0.07 ms
for each flush.

| Cause | Evidence |
|---|---|
| Another program's writeback, in requests of 4 MiB | The p99 was 37 ms near such requests, and 2.6 ms elsewhere. |
| A busy thread on the CPU of the disk's interrupt | Kernel workers of that CPU start every flush. In 7 of 9 sampled stalls of 4 to 8 ms, a gateway thread ran there, and reads completed meanwhile. See [time-slices.md](time-slices.md). |
| An ext4 without a journal writes the inode before the flush | 10,500 such writes, of 0.1 ms each. They follow the file's modification time, which a process cannot disable. A block device has none. |

Requests of 128 KiB and more, mostly slices of puts, had a median of 0.23 ms and a p99 of 2.3 ms at the disk. Appends that shared their
wakeup with a read were no slower than others: the p99 was 2.6 ms for both.
