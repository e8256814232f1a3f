# Background work that grows with shards times nodes

## Problem

A cluster of 60 shards, 1,710 empty storage nodes and 20 workers saturated its one-core machines before any
volume existed ([many-nodes.md](many-nodes.md#1950-nodes-on-111-machines)). With 3 shards, deleting a snapshot
of all volumes took three to four times as long as creating it.

All figures below are from one machine, with the disks in RAM, on 10 cores that compilers and other clusters
also used. Counts are reliable. Times are not, unless they repeat.

## Counting

`bench/idle-cluster`, before (b7b6632) and after (67a32a3). Each cell is one run. The later code also keeps
nodes connected to the cluster group, which adds a few connections for each node.

| Storage nodes, metadata nodes, shards, workers | 100, 14, 15, 5 | After | 400, 40, 60, 20 | After |
|---|---|---|---|---|
| Connections that storage nodes open after `add-shards` | 701 | 27 | 13,376 | 630 |
| Idle minute: messages from metadata nodes | 205,483 | 131,476 | 1,517,624 | 541,271 |
| Their CPU seconds | 17 | 10 | 122 | 38 |
| Messages from workers | 14,132 | 5,476 | 220,450 | 61,943 |
| Their CPU seconds | 2.2 | 0.8 | 30 | 6.3 |
| Connections that storage nodes open when all restart | 1,321 | 2,041 | 15,668 | 18,695 |
| `check` of the empty cluster | 0.2 s | 0.1 s | 1.7 s | 0.4 s |

An earlier pair at the larger size, with only the next three changes, gave 13,201 and 0 connections, 107 and
39 CPU seconds, and 8.0 and 0.6 s for `check`.

**Reconciliation** (78eda00). Each node listed each shard at once, and again after 30, 90, 210 and 450 s. An
idle connection closes within a minute, so from the third pass on each was a wave of TLS handshakes. I first
took 14,000 connections in the phase "leader change" for its effect. They were the pass at 90 s: an empty node
does not notice a change of leader. A disk that this process formatted, and a shard that is newer than this
process, cannot have lost anything unnoticed, so they now get only the routine passes. "No stored identity"
would be the wrong test: an old image of a disk may have none. A restarted node still lists every shard
without delay, but one at a time. Intervals are random, and never longer than before.

A restart of all nodes therefore still costs one handshake for each node and leader. It used more CPU in
the storage nodes than before, 31 s against 20, and I did not separate that from the added connections.
Letting the leaders push their references would avoid it for empty nodes. That was rejected on paper: in a full
cluster every pair has references, and a leader would have to learn of each restart.

**Workers** (6df20fc) were the largest idle cost. Each session renewed a read lease that workers never use,
twice a second and with a Raft round each time. Such a session now renews every 2 s unless its watermark moves,
and the leader answers alone. Only two workers poll an idle shard without pause. The others notice new work up
to 3 s later. Closing idle sessions was rejected, because each reopening is a log entry.

**`check`** (2210a27) asked each shard about each node, one after another. It now skips the pairs without
references, and asks a node's shards concurrently. Each remaining pair still scans its shard.

**Not changed.** Raft heartbeats are 120 messages a second for each shard, four fifths of what remains. They
do not grow with the nodes, and stopping them in idle groups would need another failure detector. `top` spends its
time in one TLS handshake for each node. Relaying it through the metadata nodes would move them to the commit path.

## A new leader's connections

A new leader pushes deletions to every node that it references, and opened those connections at 8,000 a second.
It now opens 100 (9c752fd). To test this, one shard's seven replicas shared a core with busy loops, 12 gateways
wrote to 400 nodes, the leader was killed, and 192 volumes were deleted 2 s later.

| Busy loops | Longest write before | After |
|---|---|---|
| 8 | 0.69 s | 0.26 s |
| 16 | 2.5 s. And 3.0 s, with a second change of leader while the first new one was opening connections. | 2.1 s. And 3.8 s, with 16 accepts in a loop iteration instead of 4. |
| 24 | 5.3 s | No result: the script found no leader to kill. |

So this storm can depose a leader, but only one of four runs showed it, and the gain is within the noise on the
busier core. It is a candidate for the 50 changes of leader on 1,000 machines, not their proven cause. The sweeps of
those nodes also reconnect, all to the next replica, and only the limit on accepts spreads them.

## Deleting a snapshot of all volumes

`bench/midnight --shards 3 --workers 20 --rate 2000 --step-seconds 3`. My guess was that a deletion is expensive
to apply. The profile gave 0.65 us for a volume. The time went into about 27 consecutive commits for each shard, which
competed with the compactions that the first ones had made due.

| Volumes in an entry | Creation, s | Deletion, s | Usual write p99, ms | p99 in the 3 s of the deletion |
|---|---|---|---|---|
| 512, on busy cores | 0.34, 0.30 | 1.13, 0.94 | 41, 59 | 140, 109 |
| 16,384 (fa19f0b), on busy cores | 0.13, 0.20 | 0.26, 0.24 | 40, 48 | 67, 61 |
| 16,384 | 0.08, 0.06 | 0.12, 0.13 | 5.3, 5.8 | 21, 23 |
| 16,384, paced compactions (3f3896b) | 0.08, 0.08, 0.06 | 0.12, 0.11, 0.10 | 5.5, 7.2, 3.5 | 13, 9.7, 11 |
| **4,096, paced** (67a32a3) | 0.06, 0.07, 0.08 | 0.14, 0.16, 0.15 | 4.8, 6.4, 6.6 | 8.6, 8.8, 9.1 |

A shard that has writes and ample space starts at most 160 such compactions a second. By calculation, 14,000 ranges
then take 90 s. The search that precedes both commands now has pages eight times as large, which was not measured apart.
Creation must stay one entry. It raised the p99 of its second 1.6 to 3.9 times in the last row.

## The long writes of `rack-faults`

A run with one flap on 1,000 nodes had longest writes of 0.89 s for the lost rack and 1.47 s for the flap. The cores
were 93 to 98% busy, and the median write rose from 48 to 247 ms: an open-loop load in overload. The nodes received
1.1 million requests, of which gateways and workers sent at most 0.43 million. Each shard could send each node a
deletion every 50 ms, and each is a durable write.

A shard now sends 320 a second, unless it has a large backlog (00bf62a). Requests other than reads and writes fell to 0.28
million, and the longest writes to 0.23 and 0.70 s. The cores were also less busy with other work. Without faults, two
alternating pairs of runs showed no gain, because writers then use few nodes. In this run and the next, the log shows that the
paused rack held a shard's leader, so the 0.7 s are its election. The earlier 11 s and 6 s, at a load average of 100,
did not recur. Overload is their likely cause, to which the needless destages that 00c899c ended may have added.

**The count of orphans was wrong.** With slower pushes it rose from 0.39 to 1.4 million, which showed that it includes any
garbage that a sweep finds before the push arrives. A new counter found that 1.23 of 1.44 million were pushed later, and
the script now subtracts those (b97812d). The 1,060,228 orphans in [many-nodes.md](many-nodes.md#making-a-million-orphans) are an upper bound.
With the new count, 275 nodes reached 1,012,594 in 22 flaps. The full run on 1,000 nodes was not repeated.

## Memory

**A restarted replica** was measured too early. Its median growth was 236, 202, 126, 120 and 119 MiB at intervals of 4 s,
while jemalloc returned the freed pages of the restore. That ends at 2.9 MiB for each TiB. The peak remains, because
a node reads its whole checkpoint and log before it restores them.

**An idle storage node** stays above 16 MiB. Of 21.4 MiB just after its start, 14.9 were pages of the executable and 2.2 of
libraries, which all nodes of a machine share. `madvise` could unmap them after the start and would meet the target, but
would free no memory. A separate executable for storage nodes would save a few MiB for each machine. Neither was built.
