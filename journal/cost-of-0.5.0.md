# The cost of 0.5.0

What the fixes cost against release 0.4.0 (f1437d60). Each timing is three alternating runs on an otherwise idle VM with 32 vCPUs and one virtual disk.

## The main job

At a91e8557, with `bench/main-job --rate 50000 --warmup 45 --duration 60`. Both executables came from their Debian packages, outside the checkout. Every run served the offered rate, and verified every read.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Operations a second for each server core | 12,173, 11,926, 11,299 | 11,440, 11,382, 12,182 |
| Write p50, ms | 8.9, 8.3, 11.5 | 10.0, 13.0, 8.0 |
| Write p99, ms | 52, 22, 22 | 19, 28, 91 |
| Longest write, ms | 245, 65, 48 | 39, 56, 304 |
| Read p50, ms | 3.0, 3.0, 3.9 | 3.2, 4.1, 2.5 |
| Read p99, ms | 9.8, 7.8, 11.0 | 10.1, 14.3, 9.4 |
| Peak memory, MiB | 2,687, 2,676, 2,633 | 2,955, 2,686, 2,763 |
| Stolen cores | 0.01, 0.01, 0.14 | 0.03, 0.32, 0.01 |

The median rate for each core is 4% lower, but inside the range of 0.4.0, so these runs prove no cost, and show no gain. The goal of 36,000 at a write p99 of 10 ms is missed by a factor of 3,
and so are the intermediate targets of 25 ms and 250 ms. [Slow disks](slow-disks.md) has what stands in the way.

## Production ratios

At a91e8557, one run of each case of `bench/production-ratios --directory /dev/shm`, with the four cases at once. The figures are disk bytes for each written byte.

| Case | 0.4.0 | 0.5.0 | Target | Raw space used |
|---|---|---|---|---|
| `zipf-70` | 3.79 | 3.79 | 4.0 | 95.1% and 94.0% |
| `uniform-70` | 5.22 | 5.34 | 5.2 | 94.6% and 93.6% |
| `zipf-85` | 5.71 | 6.22 | 5.7 | 95.7% and 94.5% |
| `uniform-85` | 8.91 | 9.61 | 9.3 | 97.2% and 97.0% |

So 0.5.0 writes up to 9% more, and misses three targets. It keeps more space free, which is the likely cause, but no run isolated that. In `uniform-85`, the write p99 was 27 and 28 s.

## fio

At db9b884c, with the command of [the manual](../docs/performance.md#against-ceph). Ceph 16.2 with 8+3 ran after each run of 0.4.0, and the raw disk after each of 0.5.0.
The 1 MiB write job is left out: in a first attempt, it and the raw disk both got about 430 MiB/s, the disk's [sustained limit](slow-disks.md), so the order of the systems decides it.
That attempt's later runs failed, because a timeout had left its clusters running.

| Job | 0.4.0 | 0.5.0 | Ceph | Raw disk |
|---|---|---|---|---|
| 70/30 Zipf 4 KiB, ops/s | 56,244, 53,930, 52,020 | 56,030, 53,497, 55,755 | 3,441, 4,045, 3,928 | 72,004, 79,758, 58,243 |
| Its server CPU for each operation, µs | 85.9, 92.1, 92.6 | 87.3, 94.0, 88.0 | 6,584, 5,792, 5,946 | |
| Uniform 4 KiB writes, ops/s | 43,230, 44,739, 42,055 | 46,978, 43,285, 42,418 | 3,133, 3,229, 3,501 | 54,808, 67,601, 59,575 |
| Their disk bytes for each user byte | 3.01, 3.00, 3.02 | 2.96, 3.02, 2.98 | 30.2, 30.1, 29.2 | 1.02, 1.02, 1.03 |
| Their network bytes | 3.68, 3.71, 3.66 | 3.70, 3.69, 3.64 | 27.6, 27.5, 27.5 | |
| 4 KiB write, QD1, p50, ms | 2.51, 2.51, 2.47 | 2.51, 2.38, 2.38 | 5.41, 5.60, 5.60 | 0.127, 0.131, 0.130 |
| 4 KiB read, QD1, p50, ms | 0.322, 0.309, 0.514 | 0.317, 0.297, 0.297 | 1.30, 1.48, 1.43 | 0.053, 0.055, 0.053 |
| 4 KiB reads, ops/s | 67,949, 73,261, 69,390 | 69,232, 67,090, 72,117 | 12,001, 9,805, 10,030 | 159,792, 147,899, 146,261 |
| 1 MiB reads, MiB/s | 2,575, 2,670, 2,447 | 2,551, 2,472, 2,686 | 1,762, 1,853, 1,935 | 2,197, 2,155, 2,281 |
| One volume, QD16, writes/s | 4,217, 4,690, 4,340 | 4,796, 4,209, 4,749 | 1,066, 883, 1,094 | 42,835, 41,397, 38,037 |
| One volume, QD128, writes/s | 27,253, 26,014, 23,603 | 28,266, 26,188, 26,622 | 2,028, 2,354, 2,667 | 107,123, 91,388, 63,725 |
| Longest request, storage node killed, ms | 40, 33, 42 | 38, 44, 28 | 1,965, 2,296, 2,296 | |
| Longest request, storage node paused, ms | 17, 14, 20 | 26, 16, 18 | 23,707, 23,583, 24,323 | |

The ranges of the two releases overlap in every row, so these jobs show neither a cost nor a gain. The vCPUs waited for the host's for 24, 62 and 29 s in
the runs of 0.4.0 and Ceph, and for 43, 1 and 1 s in the others.

## Faults

In the same runs, with the command of [the manual](../docs/performance.md#under-faults). Each cell has the write p99 and the longest write in ms.

| Fault | 0.4.0 | 0.5.0 |
|---|---|---|
| None | 105/137, 82/129, 11/15 | 14/21, 109/150, 12/18 |
| Storage node killed | 157/211, 54/81, 32/44 | 18/26, 13/17, 166/233 |
| Storage node paused | 136/166, 51/101, 35/60 | 34/53, 12/18, 25/36 |
| Slow storage node | 15/23, 12/17, 14/21 | 29/41, 12/18, 12/19 |
| Leader killed | 15/41, 13/54, 16/65 | 17/65, 14/61, 12/50 |
| Leader paused | 153/211, 151/210, 143/203 | 134/192, 138/199, 125/185 |
| Slow leader | 220/265, 155/200, 187/219 | 149/200, 233/282, 247/311 |
| Three storage nodes killed | 14/27, 12/25, 13/29 | 18/36, 13/19, 13/26 |

The first three phases are noisy in both releases, also without a fault. They follow the prefill, so the disk's limit is the suspect, which was not checked.
