# What is left of the servers' cost on the main job

## Problem

At 50,000 ops/s, storage nodes take 34 us for each operation and metadata nodes 15. The minimal program takes 25 and 4
[on the same VM](time-of-the-main-job.md). While cleaning runs, the write p99 is higher by half or more.

**The gap in CPU time was not closed.** Much of it is the protocol, which the minimal program's baseline lacks. The write p50 fell by 1.2 ms.

## Where it goes

One run at a quarter of the size, on 10 cores of a shared machine, with 268 commits a second:

| | us for each operation | Evidence |
|---|---|---|
| Witness records on storage nodes | 5 | The node that was no witness used 102 ms a second, and those that always were 135. A record costs 0.14 ms: two wakeups and a durable write. |
| Appends, reads and puts | 25 | 11,000 wakeups a second, and 390 MB/s |
| The shard's leader | 5.7 | 1.06 ms for each commit. It sends 16 messages for each, 8 of them to witnesses. The kernel's send is 30%, and OpenSSL 12%. |
| Six followers | 7.4 | 90 to 120 us for each wakeup. Applying entries is 12%. |

With 8 witnesses and read confirmations, the minimal program's metadata nodes took 6.8 us instead of 4.0 on that machine. Half of a storage
node is the kernel, OpenSSL with its cipher is 16%, and no function of ours has over 1%. The leads that sound large are already in place or small:

| Lead | Finding |
|---|---|
| `DEFER_TASKRUN`, written extents, disk buffers in huge pages | In use. An append has its minimum of two wakeups. |
| Registered files and buffers | The minimal program took 18.4 us without them and 18.9 with them. |
| Long loop iterations | In 8 s at full size, the compaction planner was half of the metadata nodes' iterations above 1.5 ms. During cleaning, no server computed for over 8 ms. |

## Scheduling and coalescing (none kept)

An idle VM of 32 vCPUs ran the main job at 35,000 ops/s, and switched variants every 2.4 s. Figures are medians of 6 phases.
The order was fixed, so it beat against the snapshots: phases late in the cycle met more cleaning, and those rows prove only that there is no large gain.

| Variant | Write p50 / p99, ms | Append / commit at the gateway, ms | Storage / metadata, us |
|---|---|---|---|
| Unchanged | 7.0 / 12.2 | 2.29 / 2.64 | 46.0 / 21.5 |
| Two log writes in flight | 6.6 / 11.0 | 2.02 / 2.35 | 42.0 / 21.1 |
| The leader wakes for each reply | 7.7 / 13.0 | 2.40 / 2.74 | 45.6 / 22.0 |
| A storage node wakes for each disk request | 7.0 / 12.0 | 2.27 / 2.52 | 46.1 / 21.0 |
| Unsafe: 4 witnesses | 6.4 / 11.1 | 2.17 / 2.13 | 44.5 / 19.7 |
| Unsafe: 1 witness | 6.9 / 11.6 | 2.28 / 2.13 | 38.9 / 20.2 |
| Unsafe: no flushes | 6.0 / 10.4 | 1.73 / 1.87 | 48.2 / 21.8 |
| Each server pinned to a core | 7.1 / 13.6 | 2.31 / 2.48 | 43.7 / 20.7 |
| Late in the cycle: `SCHED_BATCH` | 9.1 / 23 | 3.36 / 3.47 | 43.5 / 20.4 |
| Time slices of 0.1 ms for servers | 11.8 / 46 | 4.63 / 4.84 | 42.6 / 21.2 |
| Time slices of 20 ms for the gateway | 10.1 / 28 | 3.60 / 4.02 | 45.2 / 21.0 |
| No process on the CPU of the disk's interrupt | 9.3 / 25 | 3.21 / 3.52 | 48.0 / 22.4 |

So even without flushes, or without seven of the witnesses, the p99 stays above 10 ms.

## Background transfers during cleaning

The same kind of VM ran 42,000 ops/s on volumes of 272 MiB, and switched variants in a random order every 2 s. These are the medians of the 10 to 13 phases
in which workers sent over 25 MB/s. Without cleaning, an append's median was 0.9 to 1.2 ms at its node in every variant.

| Variant | Workers sent, MB/s | Append at its node, ms | Above 2 ms, % | Write p50 / p99, ms | Storage, us |
|---|---|---|---|---|---|
| Slices start with an append, as before | 109 | 1.44 | 11.7 | 10.1 / 16.6 | 48.5 |
| **Slices start once an append is durable** | 134 | 1.33 | 8.4 | 9.7 / 18.9 | 48.0 |
| Slices start when their pause ends | 199 | 2.14 | 16.9 | 11.2 / 34.7 | 50.3 |
| Destages keep their pauses down to 2.25% free | 96 | 1.51 | 11.5 | 9.7 / 19.1 | 44.2 |
| That, and cleaning keeps them down to 5% | 59 | 1.40 | 8.8 | 10.0 / 22.4 | 42.4 |
| That, and slices start once an append is durable | 109 | 1.28 | 6.9 | 10.3 / 17.6 | 46.9 |
| Both keep them down to 2.5% | 37 | 1.25 | 4.8 | 8.9 / 16.3 | 41.9 |
| Slices of 64 KiB | 57 | 1.52 | 11.0 | 10.4 / 25.7 | 44.8 |
| One log write in flight; all other rows had two | 103 | 1.54 | 15.8 | 10.6 / 19.7 | 45.3 |

A durable write passes the disk's queue two or three times, so a slice that starts with it delays its flush. Starting afterwards shortened
the appends, in phases with a fifth more cleaning. Longer pauses only postpone the cleaning. In every variant, a tenth to a half of the phases had a p99 of 40 to 411 ms, without a
throttled write. The cause of those was not found.

## Two log writes in flight (not kept)

Appends and witness records are two streams, so an append should often wait for a witness's write. In the commit "Let a storage node's log write overlap
its predecessor", a batch's header also says what was durable when it was written. So later batches still [prove damage](log-layout.md), and recovery erases
a batch that has outlived a torn predecessor. Its recovery was not tested.

The first table suggested a gain of 0.3 ms and 9%. The second has 0.1 ms during cleaning, none outside it, and no less CPU time. With half of the nodes of
one cluster in each variant, appends took 1.39 ms with it and 1.34 ms without. A node that was no witness was no faster either: on one shared disk, all writes
complete with the same flush. It may still pay on separate disks that are slow to flush.

## Profile-guided optimization (not kept)

The guess was that cold instruction caches make up the user-mode half. A build with `-fprofile-use`, ThinLTO and `-fno-plt`, trained on the main job, ran on
half of the storage nodes, and the halves were then exchanged. Nodes with equal load took 107 us for each wakeup instead of 109, and on a busier host 141 instead of 158.
That needs a binary profile of 4 MB in the repository, which every change makes staler, or a training run in each build.

## Kept

| Change | Gain by itself |
|---|---|
| Slices start once an append is durable | See above |
| A busy shard's sweep examines 2,500 chunks in a step, not 10,000 | The sweep was 8% of the leader, in iterations of 1 to 5 ms. Not measured afterwards. |
| Withdrawn after the runs below: only a new zone wakes the log cleaner, not each witness record | Not measured. It was up to 50 of a node's 1,200 wakeups a second. |
| The cleaner's search makes one lookup for each segment, and one comparison for most extents | Not measured |

Together, in alternating runs on an idle VM, where cleaning ran in about the last third:

```sh
bench/main-job --rate 50000 --volume-size 296M --warmup 35 --duration 32
```

| Each run | Before | After |
|---|---|---|
| Write p50, ms | 9.0, 9.0, 98.6 | 7.8, 7.5, 7.9 |
| Write p99, ms | 15.6, 16.0, 11,945 | 22.3, 14.2, 14.7 |
| Mean append at its node, ms | 1.22, 1.22, 3.37 | 1.02, 0.98, 1.04 |
| Appends above 2 ms there, % | 4.4, 4.6, 48 | 2.4, 1.5, 2.6 |
| Operations a second for each core | 11,161, 11,253, 11,916 | 11,594, 11,654, 11,647 |
| Storage / metadata, us for each operation | 37.8 / 15.9, 37.1 / 15.9, 36.0 / 14.0 | 37.0 / 15.4, 36.7 / 15.1, 36.3 / 15.3 |
| Steal time, cores | 0.02, 0.03, **5.35** | 0.00, 0.01, 0.01 |

The third run before the changes measures its host. The storage nodes wake a tenth more often, because a slice now completes by itself and batches are 4% more frequent.
The p99 of 22 ms came from two seconds without cleaning, in which no log write took over 8 ms.

## Checkpoints on nearly full disks

On 100 machines with 1% free, each storage node wrote 4 checkpoints of about 5 MB a second, which was about 40% of its disk writes. A busy node wrote
one whenever its empty zones exceeded a quarter of the available bytes, whatever that cost. It now waits until they hold 4 times the checkpoint's size, or
as many bytes as are available. That should save up to three quarters of them, and keeps up to that much more space in empty zones. It was not measured.

## An open bug that these changes exposed

In the parent of the commit "Let witness records wake the log cleaner again", `cluster_simulation --seed 175` fails. The leader has cut links, a second
metadata node restarts every 283 ms, and a third has a hung disk. The leader steps down, and the other four elect nobody for 129 s. One of them had a damaged
disk 30 s earlier. The changes touch no Raft code and only shift the timing. **The cause was not found, and that commit does not fix it.**

## What stands in the way

A batch costs about 5 ms in the servers whatever its size: 23 durable writes and some 50 wakeups, a third of them for witnesses. At 270 batches a second, that is
over half of their cost. Only a protocol with fewer processes in each commit changes it. Not built or modelled:

| Option | Saves | Cost |
|---|---|---|
| Raft replicates every 50 ms, and the 8 witnesses alone make a commit durable | 4 durable writes and 3 round trips for each commit | Every new leader must fence and query the witnesses, and the leader must validate against uncommitted state. |
| 4 witnesses | 3 us and 0.5 ms, from the first table | A cold start needs 8 of the 11 fixed witnesses instead of 4. |
