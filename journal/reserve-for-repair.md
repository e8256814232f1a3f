# A limit on the live data reserves the space for repair

## Problem

At 91% full, one dead node of 14 cut writes from 360 to 20 a second, and repair stopped. In the simulator (14 disks of 256 MiB,
2 to 4 ms for each disk request, uniform overwrites of 16 KiB at depth 32), 250 writes a second fell to 5 to 13 within 50 s, and 128 chunks
stayed degraded. The data needed 102% of the 13 remaining nodes. No policy for outages can repair that, or sustain overwrites,
because each one stores 11 fragments and frees 10.2. The cause is that the cluster accepted the data.

A second cause: repair did not start above 95% of the remaining nodes, although the data fitted.

## Options

| Option | Outcome |
|---|---|
| Each node keeps the reserve free | Rejected on paper. It needs no new mechanism, but at 85% on 12 nodes it leaves 4 of the 12 points of garbage, which about triples the copying without any fault. |
| Refuse all writes at a limit on the live data | Rejected on paper. Uncounted garbage would stop the overwrites of a cluster that is just below the limit. |
| Refuse writes to unmapped blocks at that limit | Chosen. A gateway looks the blocks up only at the limit. |
| Reserve three hosts at any size | 14 disks would hold 73%, but clients are promised 88% of disks from 1 GiB. The promise wins, and `status` says what is not repairable. |

The sum of the live bytes is seconds old, and a fill of a small cluster passes the limit in less. A gateway therefore adds the growth
of the used bytes in the last 3 s. That can only delay a write: the growth ends long before the timeout for `ENOSPC`. Sequential fills stopped
at 79.3% and 88.5%, which were the limits.

Garbage is counted late, up to a third of a range under load. A map without snapshots has at most one live block for each address, which
makes the sum exact for a volume that is fully written. For the others, shards count more often within 1% of the limit.

## Results

The same load, one run each. Writes a second:

| 14 disks | Full at | Before the failure | After it | Repair |
|---|---|---|---|---|
| 256 MiB, before | Filled to 91% | 250 | 5 to 13 | None |
| 256 MiB | 79.3% | 1,520 | 880 | Ended within 40 s |
| 1 GiB | 88.5% | 1,160 | 770 at first, 170 in the end | 8 of 1,117 chunks left after 90 s, when the run ended |

A fixed limit of 90% of the remaining nodes kept only 48% of the writes on 12 disks, and a spare space of the failed
host's share plus 3% kept 49%: the failure also removes a twelfth of the bandwidth. It is now 1.5 times that share plus 3%. On 14 disks
that would be 76%, but 79% kept enough of the writes, and such clusters are tested at 78%.

Half of the writes is out of reach in the last row: 88% of 14 disks are 97% of 13, so the garbage falls from 8 points to under 2.

## Ninth fragments

They now use the reserve of class `REPAIR` also if the data does not fit. Before, they left 2% of each disk to the overwrites.
That does not suffice after a saturating load: with 3 of 14 nodes dead, 45% of the chunks have 8 fragments, and their ninths need 5% of
each disk, while 2% to 4% is free. Cleaning cannot help, because a copy has 11 fragments. Keeping 5% more free on clusters of 14 to 19
hosts that are over 75% full would fix it. At 85% that would halve the garbage, and so about double the copying. It was not built.

## Later attempts, which failed

**Three of 14 nodes fail at 78% full under load.** The data needs over 99% of the other 11, so no policy sustains overwrites. These tried to keep
enough for the ninth fragments and for 90 s of paced writes. Each is one simulated run with a saturating load.

| Attempt | Outcome |
|---|---|
| Cleaning starts 5 or 10 points earlier, on disks of 64 MiB | Healthy writes fell from 381 to 324 a second, and no more was free: the load takes what cleaning frees. After the failure, writes stalled for 5 s. All chunks got a ninth fragment, also without the change. |
| Gateways also count 5 or 8 points less as free while all 14 hosts are up, on disks of 32 MiB | `OutageDuringSaturatingOverwritesLeavesSpaceForWritesAndRepair` still showed the issue. |

**At the live limit, 14 hosts rebuild only one failure.** A limit of 95% of the 11 smallest hosts stopped a fill of disks of 256 MiB at 70.9% instead of 79.0%. Three
failures were then rebuilt, where 515 chunks had stayed degraded. But `LiveLimitTest.LeavesThePromisedCapacity` fails with it: clients are promised
88% of disks from 1 GiB, and 88% of 14 disks exceed 12. No limit satisfies both, so the promise stays.
