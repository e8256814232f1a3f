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
