# Moving metadata replicas

## Problem

Raft could change members, but nothing called it. Every group lived on the nodes of the configuration
file, and the first of them led all groups. Replacing a machine, growing past 7 nodes and spreading
leaders all need the cluster to decide where replicas are, and to finish a move through any fault.

## Options

These were reasoned, not measured.

| Option | Outcome |
|---|---|
| The CLI drives add, promote and remove | Rejected. A client that dies leaves a group with 8 voters, and nobody knows why. |
| The cluster leader records a move and sends the steps | Rejected. It needs an undo when the new node dies, and a deposed leader's late step can revert a later move. |
| The cluster group stores the desired voters with a version, and each group's leader converges | Chosen. An undo is only a newer layout. The version enters the group's own log before any change, so a stale view cannot revert one. |
| Make every metadata node a learner of the cluster group | Rejected. A dead learner delays each recovery election by the grace period. Nodes use the view that they poll anyway. |
| Balance leaders from live load | Rejected. The first voter of a layout is its preferred leader, which also forms the group and is the first address that clients try. |

A replica that has left is emptied in place, through the path that installs a checkpoint. Destroying
the group instead would have needed every handler and job that refers to it to be cancelled first.

## Hazards that the design uncovered

- **A shard could have formed again, empty.** The only guard was that the cluster group shared its
  disks. With shards on other nodes, emptying all of one shard's disks would have given an empty shard
  that calls every fragment garbage. The cluster group now records that a shard has formed.
- **Any damage formatted the disk at once.** One bad checksum on each of four disks, or a parser bug
  on all seven, would have turned a repairable outage into the loss of every map. A damaged node now
  waits for a quorum without it. That delays no recovery beyond the grace period, because an empty
  replica's vote never counted.
- **A removed member and one old disk could revive their configuration.** A discarded replica answers
  as empty, and a recovery election does not wait for empty replicas. It now keeps the version of its
  removal and blocks such candidates. The hazard remains if the others of that configuration are all
  switched off, so a dead node that was replaced should return with an empty disk.
- **Leader hints from empty members can loop.** The first draft let every empty replica name the last
  leader that its node had seen. A client would then alternate between that dead leader and the empty
  replica for ever. Only nodes outside the group give such hints.
