# Slow and saturated disks

## Problem

With slightly more garbage than the main job's, the write p99 went from 20 ms to seconds without a fault, 70 to 80 s into the load:

```sh
bench/main-job --rate 50000 --warmup 45 --duration 60 --timeline --breakdown --block-skew 0.6
bench/main-job --rate 50000 --warmup 45 --duration 60 --timeline --breakdown --no-overlap --transfer-size 256K --block-skew 0.8
```

These are called "skew 0.6" and "skew 0.8" here. On a tmpfs, the first had a p99 of 32 ms. All 19 disks of the rig are files on
one virtual disk. Unless stated, figures are from otherwise idle VMs of 32 vCPUs.

## Where the time of a collapsed run goes

These are single runs of commit 8ce6fc97 on one VM. The limits of a write are in [the earlier table](time-of-the-main-job.md#the-limit).

| | Main job | Skew 0.6 | Skew 0.8 | Limit |
|---|---|---|---|---|
| Served operations a second | 49,983 | 47,421 | 48,660 | 50,000 |
| Write p50, p99 and maximum, ms | 10, 20, 91 | 60, 5,503, 5,997 | 16, 7,114, 8,420 | 4.5 and 7.5 |
| Disk bytes for each written byte | 2.56 | 3.95 | 3.33 | |
| Storage nodes write, MB/s, in means of 6 s | 396 to 501 | 528 to 1,063 | 482 to 652 | See below |
| The device's mean request, ms, in those periods | 0.2 to 0.4 | 0.3 to 3.2 | 0.2 to 4.7 | 0.1 |
| Lowest free share | 3.8% | 0.2% | 1.1% | |
| **Stages, in ms as p50 / p90 / p99** | | | | |
| Waiting for a batch | 2.4 / 3.8 / 6.9 | 2.9 / 8.2 / 46 | 2.8 / 7.1 / 40 | |
| All 11 appends | 3.0 / 4.7 / 8.0 | 5.3 / 34 / 107 | 3.9 / 29 / 101 | 0.7 |
| One log write of a node | 0.9 / 1.8 / 3.5 | 1.4 / 6.9 / 32 | 1.2 / 4.9 / 28 | |
| The commit | 3.2 / 6.4 / 8.1 | 4.9 / 27 / 102 | 4.0 / 19 / 87 | 0.5 |
| A read's confirmation, which needs no disk | 1.4 / 2.6 / 4.0 | 0.7 / 2.3 / 6.7 | 0.8 / 2.2 / 5.6 | |
| A compaction | 61 / 479 / 1,008 | 185 / 865 / 2,057 | 280 / 1,211 / 2,790 | |
| **Computing, in cores:** storage, gateway, metadata, worker | 1.8, 1.7, 0.8, 0.1 | 2.1, 1.7, 0.6, 0.4 | 2.0, 1.7, 0.7, 0.4 | |
| **Sending:** the network stack's share of the gateway's | 42% | 38% | 39% | |
| **Runnable without a core,** all roles | 1.5 | 1.5 | 1.5 | |
| **On disk:** each storage node's time in log writes | 44% | 73% | 67% | |

**The last writes were last because they waited for the device.** Each stage that touches it is 10 times slower at its p99, and the
confirmation is not. The seconds themselves accumulate in the load generator's queue, while less than the offered rate is served.

## Why the device slows down

**It has less bandwidth than was believed.** The earlier limit of 2,900 MB/s is a burst. fio shows the rest without Caldera, with
direct I/O on one file of 24 GiB:

| Writes | Result |
|---|---|
| Sequential, 128 KiB, no flushes, as fast as possible | 1,500 MiB/s for 6 s, then mostly **490 to 560 MiB/s**, with a fast period about every 33 s |
| The same on a second, busy VM | 1,900 MiB/s for 8 s, then 400 to 460 MiB/s |
| 630 MB/s to the same 2 GiB | Served, at a p99 of 0.2 ms |

So the host behaves like a write-back cache of about 10 to 15 GB. A flush takes 0.1 ms, and does not empty it. A write to an offset
that was written seconds ago is nearly free, and other writes are throttled once the cache is full. That is inferred: the host is not visible.

A block trace of skew 0.6 on the second VM has the two kinds. The journal's 260 MB/s go to offsets that were written within 10 s. Chunks
add 230 MB/s to older offsets, and 440 MB/s at the peak of cleaning. While 2% to 3% is free, the mean contiguous run falls from 2 MB to 460 KB.
These replays write 250 MB/s to 2 GiB for the journal, and the rate in the table to the other 22 GiB, for 90 s each, one after the other:

| The chunks' pattern | 230 MB/s | 380 MB/s |
|---|---|---|
| Sequential, 128 KiB, no flushes | Served; p99 1.1 ms | Served; p99 3.2 ms |
| Random, 512 KiB, all writes durable | Served; p99 7.4 ms, and a slow period from 24 to 48 s | **Throttled to 444 to 540 MiB/s in total for about half of the time** |

The last cell is the collapse: the same total rate, onset and period of about 30 s. The main job writes about 150 to 250 MB/s of chunks,
so it is near the first column.

**Which of scattering and flushes costs the bandwidth is not separated.** The attempt to do so, on the second VM, shared the disk with
compilers, and that host served the last cell in full. Scattering is the likely part. In saturation, random writes there reached 850,
530, 410, 250 and 190 MiB/s at 512, 128, 64, 32 and 16 KiB, without flushes.

| Other suspect | Evidence |
|---|---|
| First writes to sparse extents | The file had been written once, and overwrites were throttled to the same rate as the first pass. |
| Discards or hole punching | Caldera sends none. |
| Reads | They slow down only with the writes. Alone, 112,000 a second took 0.06 ms. |
| The nodes' log cleaning | A consequence: it copied at most 3 MB/s until the free share fell below 0.8%, and then up to 200 MB/s. Skew 0.8 collapsed without it. |
| Checkpoints | There were 7 to 13 a second. Their bytes were not counted separately. |
| Inode updates of ext4 | 1,000 to 1,800 writes of 4 KiB a second, also before cleaning starts. A block device has none. |

**Wrong guess:** that the disk had bandwidth left, and only the bytes in flight limited the rate. In the throttled periods, the latency
is the result of the load.

## Bytes in flight

Those bounds do limit a disk that is slow but not saturated. `SlowDiskTest` gives every request 30 ms, and counts the unanswered bytes at the
end of an open-loop load, here as simulated milliseconds of that load:

| Load | Both changes | Without further batches | Without the larger window |
|---|---|---|---|
| 200 MiB/s to the journal, for 1.5 s | 189 | **629** | 189 |
| 80 MiB/s through a buffer of 160 MiB, for 9 s | 228 | Not run | **367** |

- **A gateway has up to 16 batches in flight.** Those beyond 4 are full, and start at most every 8 ms. A plain limit of 16 would also
  queue 32 MiB on a saturated path. The [window of free space](../src/gateway/space_throttle.h) still applies.
- **An urgent priority of a node gets at least 16 MiB/s:** its window grows with the transfer time above 8 ms. Destages with a backlog,
  large writes, and cleaning without pauses are urgent. Repair is not.

| Other option | Result |
|---|---|
| A window that grows from 2 ms, which is 64 MiB/s | **Worse.** 12 nodes and 2 priorities claim more than the device has, so windows and latency raise each other. Skew 0.6 and 0.8 served 45,121 and 41,112 operations a second, at a p99 of 11 and 23 s, and log writes took up to 2 s. That build also had the further batches and an early form of the new cleaning policy. |
| A window that follows the queue's delay, or probes for bandwidth | Not built. A node has a twelfth of a shared device's load, so its own window hardly changes the latency that it sees. |
| Two calls for each witness | Not built. A call carries all waiting commits, so it bounds no rate, as the test shows. It would save about one log write of latency, and reorder the claims that detect rollbacks. |
| More concurrent destages | Not needed in the test. They are bounded by the buffer above the start pressure. |
| Separate regions for the journal and for chunks | Not built. With 3% free, each freed extent is reused within about a second, whoever takes it. |

## Result

**The collapse is not removed.** Commit 5532576c, which also has the new cleaning policy and throttles, alternated with 0.4.0 (f1437d60) on one VM.
Its host was busy in many runs, as the steal time shows. No read was wrong or unverified.

| Main job, each run | 0.4.0 | 5532576c |
|---|---|---|
| Served operations a second | 50,045, 49,948, 49,997 | 50,013, 49,938, 50,013 |
| Operations a second for each core | 11,753, 10,691, 11,336 | 11,529, 11,357, 11,645 |
| Write p50, ms | 8.1, 14.2, 11.3 | 8.7, 8.9, 8.4 |
| Write p99, ms | 27, 37, 61 | 42, 18, 27 |
| Longest write, ms | 62, 157, 404 | 107, 73, 117 |
| Read p50, ms | 2.9, 4.9, 3.9 | 2.7, 2.8, 2.7 |
| Read p99, ms | 7.3, 14, 20 | 16, 8.5, 9.0 |
| Disk bytes for each written byte | 2.59, 2.51, 2.54 | 2.61, 2.60, 2.62 |
| Steal time, cores | 0.01, 0.24, 0.11 | 0.18, 0.00, 0.01 |

The runs without steal time do not differ, so **the medians show no gain.** The last run continued with a second phase, from 150 to 210 s of load.
It served the rate at 2.96 disk bytes for each written byte, but **its write p99 was 830 ms, and its longest write 2.1 s,** without steal time. Cleaning then copied
100 MB/s, and log writes took up to 262 ms. So the main job itself reaches the device's limit in its steady state. It was not run for ten minutes.

| One run each | Skew 0.6: 0.4.0 | 5532576c | Skew 0.8: 0.4.0 | 5532576c |
|---|---|---|---|---|
| Served operations a second | 32,641 | 43,001 | 46,109 | **33,231** |
| Write p50, ms | 20,670 | 1,627 | 31 | 596 |
| Write p99 and maximum, s | 62, 63 | 27, 27 | 12, 13 | **32, 33** |
| Read p50, ms | 20,670 | 1,342 | 7.4 | 57 |
| Operations a second for each core | 7,306 | 8,378 | 9,731 | 7,107 |
| Disk bytes for each written byte | 4.17 | 3.77 | 3.37 | 3.72 |
| Lowest free share | 0.9% | 1.5% | 1.2% | 2.4% |
| Steal time, cores | 0.64 | 1.2 | 0.25 | 0.52 |
| **Stages, in ms as p50 / p90 / p99:** waiting for a batch | 6.5 / 18 / 54 | 7.0 / 15 / 53 | 3.3 / 9.1 / 50 | 4.9 / 14 / 69 |
| All 11 appends | 20 / 49 / 119 | 22 / 172 / 375 | 6.0 / 36 / 120 | 12 / 109 / 1,156 |
| One log write of a node | 3.0 / 12 / 44 | 3.3 / 14 / 95 | 1.5 / 6.7 / 32 | 1.9 / 9.4 / 64 |
| The commit | 17 / 44 / 121 | 15 / 71 / 330 | 5.7 / 26 / 109 | 7.7 / 37 / 274 |
| A read's confirmation | 1.3 / 9.6 / 25 | 0.9 / 6.5 / 20 | 0.8 / 3.0 / 8.0 | 1.1 / 5.5 / 16 |
| A compaction | 254 / 1,595 / 3,565 | 740 / 2,582 / 5,694 | 320 / 1,348 / 3,699 | 1,148 / 5,793 / 9,095 |
| **Computing, in cores:** storage, gateway, metadata, worker | 2.0, 1.6, 0.5, 0.4 | 2.2, 1.7, 0.6, 0.7 | 2.0, 1.6, 0.7, 0.4 | 2.4, 1.3, 0.5, 0.5 |
| **On disk:** each storage node's time in log writes | 65% | 79% | 69% | 66% |

**Skew 0.8 got worse, here and in the earlier pair with the window from 2 ms.** The cause is not isolated. Both runs had a period with log writes of 2 s, in which
the nodes wrote only 130 to 210 MB/s, and the nodes' CPU time for each operation rose to 50 and 71 us. The earlier one had 8,000 additional reads a second at the nodes.
The candidates are the further batches, the larger window, hedged reads, and cleaning's reserve, which grows with the duration of its jobs.

## A device with a fixed limit

The host's throttling varies too much to separate its effect from Caldera's. So this rig has a quarter of the sizes, on a device that writes 130 MB/s and reads without a limit:

```sh
truncate -s 8G /dev/shm/image
device=$(losetup --find --show --direct-io=on /dev/shm/image)
mkfs.ext4 -E lazy_itable_init=0,lazy_journal_init=0 "$device" && mount "$device" /mnt
mkdir /sys/fs/cgroup/blkio/limited
echo "$(cat "/sys/block/${device#/dev/}/dev") 130000000" >/sys/fs/cgroup/blkio/limited/blkio.throttle.write_bps_device
echo $$ >/sys/fs/cgroup/blkio/limited/cgroup.procs
bench/main-job --directory /mnt --disk-size 512M --volume-size 64M --write-buffer 240M --rate 12500 --warmup 30 --duration 30 \
  --timeline --counters --no-overlap --transfer-size 256K --block-skew 0.8
```

It showed a [storm of verifications](bugs/verification-storm.md) after commits of over 1 s. The first three columns are from a busy VM, where the device
still set the rate. The last two are alternating runs on an idle one, beside the main job.

| Each run | 46ad4d1a | With the fix | And smaller windows | 0.4.0 | 6a09c0ad |
|---|---|---|---|---|---|
| Served operations a second | 5,650, 5,403 | 9,274 | 9,424 | 9,553, 10,256, 9,528 | 9,813, 9,528, 9,737 |
| Write p50, s | 22, 10 | 1.3 | 0.7 | 0.3, 0.4, 0.4 | 0.9, 0.7, 0.6 |
| Write p99, s | 45, 46 | 17 | 14 | 14, 11, 14 | 14, 15, 15 |
| Storage nodes read, MB/s | 320, 407 | 45 | 42 | 32, 32, 33 | 43, 37, 42 |
| Storage nodes write, MB/s | 93, 91 | 121 | 122 | 123, 124, 123 | 122, 122, 121 |
| Disk bytes for each written byte | 4.8, 4.9 | 3.8 | 3.7 | 3.7, 3.5, 3.7 | 3.6, 3.7, 3.6 |

**The fix removes a collapse of 46ad4d1a, but gains nothing over 0.4.0,** whose write p50 is lower. That release has the same bug, and showed it once on a busy disk.
Its smaller windows probably keep more commits under 1 s. With the metadata nodes' 7 MB/s, both releases now use the device's whole bandwidth.

The smaller windows stopped growing at a transfer time of 32 ms. They halved the longest log writes, but would limit a disk that really is that slow, and were not kept.

On the shared disk at full size, the storm was rare. These runs alternated on one VM:

| Each run | Skew 0.6: 0.4.0 | 46ad4d1a with the fix | Skew 0.8: 0.4.0 | 46ad4d1a with the fix |
|---|---|---|---|---|
| Served operations a second | 41,787, 44,516, 49,084 | 46,124, 47,516, 47,725 | 41,039, 49,204, 35,958 | 44,691, 46,562, 46,855 |
| Write p99, s | 20, 13, 7.7 | 7.2, 6.5, 9.8 | 22, 6.0, 46 | 9.7, 8.4, 12 |
| Storage nodes write, MB/s | 557, 599, 622 | 619, 636, 635 | 523, 569, 448 | 572, 571, 581 |
| Disk bytes for each written byte | 3.8, 3.8, 3.6 | 3.8, 3.8, 3.8 | 3.6, 3.3, 3.5 | 3.6, 3.5, 3.6 |
| Steal time, cores | 0.2, 0.06, 0.01 | 0.01, 0, 0 | 0.08, 0.01, 5.7 | 0.01, 0, 0.01 |

The ranges overlap, and 0.4.0 had more steal time. Without the fix, three alternating runs of skew 0.8 had served 45,137, 41,808 and 32,418 operations a second, and 0.4.0 40,013, 48,338 and 43,834.

The main job of the idle VM's runs shared its CPUs with the limited rig:

| Main job, each run | 0.4.0 | 6a09c0ad |
|---|---|---|
| Operations a second for each core | 12,199, 11,888, 11,625 | 11,609, 11,842, 11,740 |
| Write p50, ms | 11.9, 13.8, 9.3 | 8.5, 8.4, 8.5 |
| Write p99, ms | 239, 3,255, 29 | 17, 37, 41 |
| Longest write, ms | 1,020, 4,166, 83 | 39, 188, 98 |
| Steal time, cores | 0.33, 3.5, 0.17 | 0.01, 0.01, 0.04 |

## What stands in the way

**Both loads need more bandwidth for scattered chunks than this device has.** Destaging alone writes 230 MB/s of them, where the replay
already has a slow period. Cleaning adds about 130 MB/s on average, and the replay is throttled at 380. A write passes the device's queue
about six times, so a p99 of 25 ms needs a device that is never throttled.

The sequential replay is served, so longer contiguous extents may remove the collapse. That needs fragments of several MiB instead of about
600 KB, or nodes that place fragments with similar lifetimes together. Neither was tried. Clusters with a device for each node have a twelfth of this load on each.
