# A logged witness set with fixed quorums

Rejected. Commit 5ad4cf87 has the model and a partial implementation, which fails 9 of 632 cluster tests. It turns faults within the fault
model into outages, to detect one that is outside it.

## Problem

The witnesses and their quorums follow the leader's view of which nodes are up. So the nodes that acknowledge a change
[need not overlap](bugs/uninformed-witnesses.md) those that confirm a cold start, and [may be none](bugs/unwitnessed-commit.md).

## Design

- From format version 4 on, each group logs 11 witnesses, at most 3 in a rack where the racks allow it. Before that, the set
  follows from the registered nodes, whether or not they are up.
- Every change waits for 7 of them, and a cold start for 8. The quorums share 4, so 3 witnesses may have old disks.
- A change of the set takes two log entries. The first names both sets, and each quorum is then one of both. The second drops the
  previous set, once the first is witnessed. The leader probes the new set first, because a change cannot be abandoned.
- A disk that is down, and replaced or drained, counts as an old disk. It confirms any history and accepts any change of the set,
  but never counts for the current set's write quorum.

| Quorums (write, read) | Verdict |
|---|---|
| 4, 8 | Closest to the availability of 0.3.0, but one old witness disk can hide a loss. |
| 8, 8 | Stalls when a rack with 4 witnesses fails. |
| 7, 8 | Built. |

**Cost.** Discards and all management changes need 7 witnesses, which ends the promise that a discard needs only its shard.
If 5 witnesses fail before they are replaced, the group's writes wait, however many other hosts run.

## Model

`tests/model/witness_set.pml` has 5 nodes, sets of 4, quorums of 3, one old witness disk, 4 entries and 2 restarts. It passes
with 13.8 million states, in 37 s and 1 GB. A first version with 6 nodes and separate replies did not finish in 250 s. This one
reads each quorum atomically, and omits drained disks, recoveries and concurrent leaders. Each of `NO_FIXED_QUORUM`,
`NO_LOGGED_SET`, `NO_HANDOVER`, `NO_JOINT_READ` and `NO_SPARE_OVERLAP` violates the assertion.

A wrong guess was that a cold start during a change may ask only the new set. A fork from before that change acknowledges
with the previous set alone, and the abandoned disks can then return.
