# Background threads

## Problem

A destage sorted, coded and encrypted on the thread that answers its volume's clients, and so did every large
write. With 1 MiB writes, three volume threads were 62 to 78% busy. Destages were limited to 8 MiB to bound the delay.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Let workers destage. | They would read the journal back, from 8 nodes for each block. |
| Move only the coding to other threads. | It is under a quarter of the work. Encryption and sends are the rest. |
| Atomic reference counts in `Buffer`. | Every request would pay for them. |
| Threads with their own connections, which borrow the bytes. | Chosen. The volume's thread keeps the references until the job has returned. |

The shard's calls stay on the volume's thread, so fencing and sessions did not change. The sources of a chunk are
listed from the copied prefix, and retained by the background thread.

- A thread joins the pool only once it has a cluster view. One that connected on first use would stall writes
  while the cluster group is down.
- Replies to puts carry the nodes' free space, by which writes are throttled. Large writes hand it back.

## Results

All figures are from a machine on which compilers ran beside the cluster.

| 1 MiB writes, 8 volumes at depth 8, one run each | MiB/s | Gateway CPU s for each GiB | Volume threads |
|---|---|---|---|
| Before | 1,155 | 1.80 | 62, 63 and 78% |
| After | 1,227 | 1.86 | One, at 36% |

fio wrote 1,368 MiB/s from base pages and 2,242 from huge pages in that run. Divided by 1.375, we reach 123% and 75%.
A later run reached only 90 to 95% and 59 to 62%, with no gateway thread above 20%. So the limit is outside the gateway's CPU.

| That run, two phases of 2 s each | MiB/s | Gateway CPU s for each GiB |
|---|---|---|
| As built: two chunks in flight for each volume, fragments in huge pages | 918, 872 | 2.11, 2.33 |
| One chunk in flight | 936, 861 | 2.08, 2.28 |
| Three | 920, 839 | 2.40, 2.38 |
| Fragments on the heap | 884, 902 | 2.59, 2.48 |

| Main job at quarter size and 35,000 ops/s, alternating phases of 2.5 s | Write p50, ms | Write p99, ms |
|---|---|---|
| On the volume's thread | 10.2, 9.3, 9.6, 7.9 | 26, 27, 32, 19 |
| Background threads | 9.0, 9.2, 9.3, 9.0 | 23, 19, 28, 25 |
| Those, with 16 us for each row between the puts of a chunk | 9.4, 8.3, 8.5, 8.5 | 22, 22, 28, 33 |

These differences are within the noise, as is that of the CPU time. Background threads took 12% of the gateway's.

On the volume's thread, copying 1,024 entries took 153 us at the median, and removing 256 took 59. The steps are
now 384 and 192 entries. Their medians are 57 and 44 us, and that of applying the shard's response is 78.
Each has a p99 of 140 to 160 us.

## Pacing

A rack's outage degrades every segment, so all tails were destaged at once. Destages that no write waits for now get
30 us for each entry and 2 ms each. Only the simulator has checked this.

The puts of a background chunk start 4 us apart for each row. That is meant for a real link, which 44 MiB would
block for 15 ms at 25 Gbit/s. No gain showed on one machine.

## Concurrency

At 40,000 scattered writes a second on 400 volumes, five destages of 1 MiB at a time fell behind. Each running destage
now raises the threshold for the next by only what it frees. The summed waits for the buffer fell from 360,000 s to 121 s,
in one pair of runs on overloaded cores. Only the second also spread its volumes over several threads.

## What failed

- Full-size destages broke two tests with disks of 16 MiB, on which such a chunk exceeds the reserve of compaction.
  A destage now has the same size limit as a relocation.
- With spaced puts on nearly full disks, writes stalled for 18 s in a test: compactions ran out of space, and
  discarded their output. The spacing now vanishes with the free space.
- A destage that found no space was retried at the same size, for 20 s in a test. It now shrinks to a quarter.
