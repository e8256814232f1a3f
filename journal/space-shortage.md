# Writes, compaction and repair when space is short

## Problem

At 35,000 ops/s, nodes of 2,048 MiB held 1,730 to 1,775 MiB, against about 1,000 MiB once idle. Repair
after three kills raised that to 1,819 MiB in about 6 s. In the next phase, which wiped a disk, requests
waited for 6 s. Without faults, a cluster served 30,000 ops/s with 70% of its space live, and 10,000 with
85%. The guess was that repair takes the space that writes need. Most causes were elsewhere.

The *full rig* is the main job on an idle 32-vCPU VM. The *small rig* has a quarter of the size, lies in
RAM on a loaded machine, and gives only counts. **Every figure is one run**, and the write path
changed between runs on the full rig. Relocation is what the workers send, parity included.

## Causes

| Cause | Change | Evidence |
|---|---|---|
| Running jobs could claim half of the free space, reserves included: all that writes had left. Their copies lowered the thresholds, so the next jobs took worse victims. | An eighth (1a6952f) | The next table. Jobs fell from 2.9 to 0.7 s. |
| The throttle still allowed 10,000 blocks a second for each thread on a full cluster, and reserved delays that outlasted the shortage. | The rate follows the free space, and is computed when a write is next (eec4e61). | Not measured by itself |
| Gateways summed the free space, so one empty disk hid eleven full ones. | `compute_stripe_capacity` (031decf) | A unit test |
| A replaced disk is in every new stripe, and kept its longest pauses. | Puts carry the cluster's used share (969aa87). | Write p99 in a rebuild: 26 ms, and 58 in the next phase without it |
| Checkpoints release empty zones, and waited behind the log cleaner's reads, which waited behind compaction. A node's report of no space then held for up to 3 s. | 36ec3c8 and 004a369, measured together | At 80,000 ops/s offered, the slowest second had 0 ops/s before, and 41,000 after. |
| The log cleaner copied up to 82 MB/s of data that destaging was about to free. | It tolerates 8 zones while clients write (a286d01). | Small rig: 37 to 0 MB/s |
| Repair competes with compaction below 2% of free space. | Chunks with 10 fragments are then repaired one at a time (4908b8d). | A unit test |
| Destages paused even while writes waited for them. | Their pauses vanish at a backlog of 100 ms (75b5471). | Not measured by itself |

## Compaction on the small rig

15,000 ops/s without snapshots, measured for 20 s after 40 s. Figures are disk bytes for each written byte.

| | 70% live | 85% live |
|---|---|---|
| Before | 4.97 | 14.4 |
| **Jobs claim an eighth** | **3.98** | **11.2** |
| An adaptive threshold (61b01ee) | 4.64 | 7.1, but only 7,800 ops/s |
| Both | 4.17 | 7.0, but only 7,200 ops/s |

The adaptive threshold rose with each job and fell with each empty sweep, to give busy workers only the
best victims. Merges that relocated nothing raised it too, and reclamation starved: the full rig fell to
26,000 ops/s. A second version (0ab8150) rose only while relocation was at its capacity. It saved 7% of the
disk bytes at 70% on the full rig, but the free space was still falling. b4b1fce removes both.

Reaching the lowest thresholds at 1.5% of free space, not 3%, gave 8.0 and 9.2 against 11.0 at 85%. It is now
2%, where the throttle starts. Also starting at 10%, not 15%, gave 2.87 against 2.98 and 3.08 on the main job.
That was rejected, because a snapshot cycle needs the slack. A journal of twice the size gave 2.92 against 2.87.

## Result on the full rig

| Load, ops/s | Served | Write p99, ms | Disk bytes for each written byte |
|---|---|---|---|
| Main job before, 75,000, phases 3 and 4 of 28 s | 61,000, 57,300 | Overloaded | 3.21, 3.15 |
| Main job now, 80,000, phases 3 and 4 of 29 s | 75,100, 79,300 | Overloaded | 3.13, 3.05 |
| 70% live, 50,000, seconds 40 to 50, without the last four changes | 49,900 | 21 | 3.53 |
| 85% live, 20,000, seconds 20 to 40, without the last two | 20,000 | 23, 143 | 8.4, 7.4 |
| The same, then 60,000 | 16,400 | Overloaded | 8.5 |

Space use was still rising at both fill levels, so 16,400 is the better estimate at 85%.

At 75,100 ops/s, the nodes wrote 841 MB/s: 240 of relocation, 198 of destaging, 1 of log cleaning, and the
rest to the journal. Checkpoints took 6 in an earlier run. They read 289 MB/s, against 54 without compaction. The
fullest node held 1,843 MiB, of which 1,173 are live by calculation, and reserves take another 106.

## The limit: the disk slows down for seconds

A probe outside Caldera wrote 4 KiB durably every 50 ms.

| | Probe, ms | Disk writes, MB/s and requests a second | Journal append, ms |
|---|---|---|---|
| A normal second at 80,000 ops/s | 1 | 597, 14,000 | 5.4 |
| Seconds 11 and 12 after the prefill, without relocation | 8, 9 | 408, 5,000; 389, 4,000 | 34, 36 |
| Seconds 62 and 91 of another run | 11, 12 | 510, 7,000; 569, 8,000 | 49, 46 |

The disk then completes fewer requests and fewer bytes at ten times the latency, and the cluster serves
about 50,000 ops/s. No write waited for buffer space. So the "stall after the prefill" is the queue of an
open loop above that rate. It follows 38 GiB of writes, and recurs under a sustained 800 MB/s. The host's
write-back is the suspect, which cannot be verified from inside the VM.

One stall of 250 ms had a cause inside the VM. In that second the disk wrote 1,021 MiB and Caldera 590 MB, and the
probe waited for 55 ms. Any other writer on the shared disk stalls all nodes.

## Under faults

15 nodes, filled at 95,000 ops/s, then 40,000 in phases of 10 s. That is about half of the peak, not the
targets' 70%, and the rebuilds had not ended. Run 1 lacks the last two changes. No second had fewer than 37,000 ops/s.

| | Run 1 | Run 2 | Target |
|---|---|---|---|
| No fault: write and read p99, ms | 13.4, 3.2 | 13.0, 3.4 | |
| Three nodes down: read p99, ms | 4.7, 4.3 | 5.2, 4.5 | 3x: met |
| They return: write p99, ms | 76 | 23 | |
| Then a rebuild: write p99, ms | 23.3, 26.0 | 22.5, 23.3 | 2x: barely met |
| Longest write of these phases, ms | 118 | 36 | |

The fault-free phase before had a write p99 of 11.3 ms in run 1, against which its rebuild misses, and 94 ms in
run 2, on a busy host. A run without 969aa87, at 35,000 ops/s, missed with 25 to 39 ms against 10.2.

## Pacing attempts that failed

| Attempt | Result |
|---|---|
| Pauses of 10 and 40 times a transfer, not 3 and 11, at 20,000 ops/s | Write p99 of 12.2, 10.7 and 11.1 ms against 16.8, 12.6 and 11.0, while space recovered. Relocation fell to 40%. |
| A background window of 512 KiB when space is critical | 68,900 against 68,200 ops/s |
| Five times the hedge delay of background reads | 68,200 against 67,100 ops/s |

## Repairs lost their pauses too

At 70,000 ops/s with three of 15 nodes down, latency was level for 7 s, and then rose in two of three runs. By then the
12 remaining disks were short of space, so the pauses of background I/O had shrunk. That is meant for compaction, but
repairs shared its queue. They ran at up to 234 MB/s, and the disk read up to 963 MiB/s.

Fewer concurrent repairs were rejected on paper, because a third of these chunks have only 8 fragments left. Since
d457545, repair reads have their own queue, whose pauses do not depend on the free space.

| | Three runs before | One run after |
|---|---|---|
| No fault: read p99, ms | 5.7, 5.6, 11.9 | 9.6 |
| Three nodes down: read p99, ms | 9.7, **45**, **252** | 11.0 |
| Longest write of that phase, ms | 68, 157, 403 | 60 |

The price is that such a cluster repairs at about 60 MB/s while it is under this load.
