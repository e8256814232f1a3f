# One space policy

## Problem

At 78% full, a pause of 45 s of 3 of 14 nodes, or 1 of 12, left every write failing. In `SpaceOutageTest`
the remaining 11 nodes ended 96.7% and 87.8% full, and the health was `ok` after the nodes returned.
Repair shared the last reserve with compaction, so discards freed nothing either.

## The limit

An overwrite stores 11 fragments on the remaining nodes, and frees on average 8.6 there. 78% of 14 nodes
are 99.3% of 11, so no policy sustains overwrites without those three nodes, unless it drops parity. The
policy can only keep the free space for writes, spend it slowly, and wait instead of failing.

Compaction is a repair in disguise, with the same arithmetic: a victim with 8 present fragments frees
space only if less than 8/11 of it is live. Victims are therefore ranked by what they free on the present nodes.

## When repair is deferred

These were compared on paper. Only the last was built.

| Rule | Outcome |
|---|---|
| Repair only above a fixed free share | Late cleaning keeps a loaded cluster below any useful share, so one dead disk would never be rebuilt. |
| Each shard extrapolates from its own chunks | Shards finish at different times. The last one sees the others' repairs as used space, and stops although the data fits. |
| Each shard counts only its own missing bytes | With many shards, repair always takes all but the margin. |
| The cluster leader sums the live bytes in an outage, and publishes them in the view | Chosen. Repair and cleaning do not change the sum, so the decision is stable. |

The view is seconds late, and a worker rebuilds a small cluster's free space in less. So the plan names a
space class, and the node enforces it. An unknown sum counts as fitting, which errs toward redundancy.

## Waiting or failing

Waiting for every write in an outage would hang an import into a cluster with dead nodes, which should
fail. A longer timeout only moves the error. The gateway instead looks the blocks up, once space is
critical: an overwrite waits, and a write that adds data fails.

The first pacing had a time constant of 30 s and the throttle's minimum rate. On 14 disks of 256 MiB
under a saturating load, the space ran out after 50 to 60 s, and the longest write took 14.7 s. It is now
2 minutes, without a minimum.

On disks of 1 GiB that still reached `unavailable` after 60 s, with a longest write of 6.1 s. The
available bytes fell in steps of one 4 MiB zone, and with 11 nodes the first node to step decides. They
now include the rest of the open zone. On disks of 256 MiB, a pause and a loss of three nodes of 60 s each
then stayed `degraded`, at 0.2 MiB/s in the end, with a longest write of 9.8 s.

## Other findings

- A fragment that a full node rejected was sent to a paused node, because the selector prefers a node that
  is down to failing. The put then waited for its timeout.
- The journal's budget followed the free fraction, so it could exceed the free bytes of a small cluster
  several times, and a write failed after 10 s even while destages were freeing space. The budget now
  follows the bytes, and the timeout restarts with each destage and each new minimum of the used bytes. Of 12
  simulated gateway restarts (disks of 16 and 32 MiB, 50% and 70% full, three latencies), 4 had `ENOSPC` before.
  One still has: 16 MiB, 70% and 40 to 80 ms for each disk request. Compactions succeed there, but each frees
  far less than its own copies occupy while it runs, so the gateway sees no progress.
- Restarting the timeout with every destage was unbounded: the discards and small writes of other volumes keep
  causing destages on a full cluster. In one run of the test with all features, the filling writer got no
  `ENOSPC` in 275 s. Only destages of entries that precede the write's wait restart its timeout now.
- The first outage test filled with writes of 1 MiB, whose padding made 78% of data 80.6% of the disks. One
  chunk then missed its ninth fragment at the 2% limit. It now fills with writes of 4 MiB.

## Cost

Disk bytes for each written byte: uniform writes at 4,000 a second on 12 nodes, seconds 35 to 68, on a
loaded machine. Each figure is one run, and the larger disks had not reached a steady state.

| | 256 MiB, 70% live | 1 GiB, 85% live |
|---|---|---|
| Before | 11.8 | 19.6, 22.1 |
| After | 8.6, 10.6 | 20.8 |
| Also a reserve unit of 6 MiB, not 9 | | 22.3 |
| Also half the journal when space is critical | | 21.2 |

The last two gained nothing measurable, and were dropped. The write p99 of these runs ranged from 24 ms to
1.6 s before, and from 32 ms to 3.0 s after.

Under a saturating load the free share is about 2% when nodes fail, so chunks with 8 fragments may get no
ninth until the load falls. A lower limit for them would have halved the space of the overwrites.

## Second pass

The thresholds above have [since fallen](late-cleaning.md).

### Pacing in an outage

The limit stands: uniform overwrites can use the free space once. These ways to spend it were tried.

| Rule | Result |
|---|---|
| An exponential decay from a free share of 2% | The space ends within minutes. |
| A rate that follows the square of the remaining space | A working set of 1/64 of the data, which needs no further space, stayed at 0.1 MiB/s. |
| A limit that falls as 1/time, with no delay above it | Chosen. |

On 14 real disks of 256 MiB at 78%, a saturating load then still used 302 of 319 MiB in the first 15 s, mostly before
the view showed the outage. Gateways and workers now act on their own suspicion of two or more nodes. One run each, 16 KiB at depth 16:

| Three nodes killed | MiB/s after 30, 60 and 90 s | Longest write | Ninth fragments |
|---|---|---|---|
| After a fill, by the view | 0.24, 0.08, 0.03 | 16 s | No |
| After a fill, by suspicion | 0.83, 0.46, 0.59 | 2.2 s | Yes |
| After saturating overwrites, by the view | 1.29, 0.10, 0.05 | 33 s | No |
| After saturating overwrites, by suspicion | 0.66, 0.17, 0.03 | 16 s | No |

No write failed. The last two rows are the price of late cleaning: 1% to 2% is free, and garbage in a chunk that is
more than 8/11 live cannot be freed. Keeping 6% free in small clusters was rejected on paper, because the ninth
fragments would take 4.

### ENOSPC on slow, tiny disks

The cluster was in fact almost full: reserves took 18% of a 16 MiB disk, and compaction's own copies most of the rest.

| Attempt | Result |
|---|---|
| Smaller jobs and outputs | Worse. Chunks shrank to 600 KiB, and their padding took 10% of the disks. |
| No close rebalancing while cleaning runs | Kept. Its 16 concurrent moves had swung nodes by 6%. Three of six latencies passed. |
| Reserves of 9.6%, not 14.3%, on such disks | Kept. No `ENOSPC` at any of six latencies. At 80 to 160 ms, a write took 15 s. |
| Pausing cleaning for 2 of every 5 s while nothing is free | No effect on a stall of 15 s. Its cause was that jobs ended faster than their victims were deleted, used up the reserve, and waited for a retry. A job's space now stays claimed for 90 ms. |
