# Read throughput

The rig is that of [message-cost.md](message-cost.md). These are three alternating runs of:

```sh
bench/compare --systems caldera raw-disk --jobs read-4k-qd1 read-4k read-1m --duration 3 \
  --volume-size 256M --disk-size 512M --write-buffer 192M
```

| | 883ecb6 | d9a62c9 | Raw disk |
|---|---|---|---|
| 1 MiB reads, 8 x QD8, MiB/s | 849, 1,098, 962 | **2,222, 2,040, 2,562** | 1,273, 1,247, 1,363 |
| Their p99, ms | 583, 442, 566 | 52, 59, 49 | 505 |
| 4 KiB reads, 8 x QD32, thousands a second | 98, 84, 86 | 75, 79, 100 | 117, 107, 130 |

## 1 MiB reads

They had reached 934 and 1,486 MiB/s in two runs. The suspects were hedged reads and an uneven spread of
volumes over threads. But counters showed 17 to 19 disk reads for each MiB, where 6.6 suffice. The previous
job had left a tenth of the blocks in the read cache, and each cached block split a range in two. A node
then cut these ranges at 128 KiB again.

| Change | MiB/s before | MiB/s after |
|---|---|---|
| Scans do not search the cache (65ee67d), together with 41596e7 below | 1,010, 1,078 | 1,464, 1,374 |
| Huge pages for the heap, so that a read needs few of the virtio queue's descriptors | 1,401, 1,113, 1,075 | 1,508, 1,447, 1,523 |

Only the first was adopted. The pool of huge pages for disk buffers (67e32a3), which was built
for large writes, is the main other difference in the first table. fio's buffers are not contiguous
either, so its raw rate varied from 1,250 to 2,430 MiB/s over the day. Against the best of those,
the three runs reach 84 to 105%.

A large read also reconstructed each avoided fragment from 8 further reads, although it was reading most
of the same rows anyway. Since 41596e7, a whole chunk with two missing fragments takes 8 reads, not 22.

The last full comparison, on a busy host, missed the target: 1,815 MiB/s against fio's 2,439. That run was not
profiled. Three later runs on another VM gave 2,051, 2,041 and 1,995 against 1,104, 1,280 and 1,176.

## 4 KiB reads: missed, at 55 to 77% of the raw disk

There are two limits at nearly the same rate.

**A row of 4,100 bytes spans two pages of the disk.** fio on the raw disk, at 8 x QD32:

| Size and alignment, bytes | 4,096 at 4,096 | 4,096 at 512 | 4,608 at 512, as Caldera reads | 8,192 at 4,096 |
|---|---|---|---|---|
| Thousands of reads a second | 133 | 90 | 83 | 94 |

A pass just before, right after the files were written, gave 48, 91, 38 and 97. With a tenth of the reads
served from the cache, this limit is about 100,000.

**The three gateway threads are 87 to 98% busy**, at 28 us for each read. TCP and wakeups are 47% of that,
and no user-mode function has more than 2%. [message-cost.md](message-cost.md) has the attempts to lower it.

One run tried both remedies. Page-aligned blocks were emulated: a node read one aligned page, and the
gateway skipped the checksum's verdict.

| Thousands of reads a second; the raw disk did 109 and 117 | 3 threads | 6 threads |
|---|---|---|
| Rows of 4,100 bytes | 73, 76 | 85, 84 |
| Page-aligned blocks | 76, 90 | 98, 104, 101, 106 |

So 90% needs both, and neither was adopted:

- Six threads cost 16% more gateway CPU time for each read. In an earlier run, at the first limit,
  eight threads were slower than the default: 92,000 against 102,000.
- Aligned blocks need their checksums elsewhere. In memory they take 1 GiB for each TiB. On the disk they cost
  a second read whenever they are not cached. This small rig would gain, and a large disk would lose.

## Snapshots and journaled blocks

In one run of `bench/workloads --duration 2`, snapshots of partly overwritten volumes served 65,000 reads of
4 KiB a second at 8 x QD16, and 2,197 MiB/s sequentially.

Reads after a gateway restart stayed at 17,500 a second. A journaled block takes 8 disk reads, so the
disk's 130,000 allow about 16,000 such blocks. Only destaging passes that limit. On the small rig, reads ran at
19,000 to 30,000 a second until the idle tails were destaged after 5 s, and then at 43,000 to 59,000 beside
compaction. Destaging at once was not tried: it would compete with the opening of a failed gateway's volumes.

After writes at depth 128, such reads are limited by bandwidth instead: 95 MiB/s for the clients took 1,650 to
2,090 MiB/s from the disk. A node reads a whole append to verify its checksum, and those had about 30 KiB. Reading
only the cell would reach the limit above, but would leave the detection of a damaged log to the gateways. It was not built.
