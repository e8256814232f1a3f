# Placement

## Problem

A stripe needs 11 distinct hosts. Three goals compete for the remaining freedom:

- **Capacity.** Writes stop when fewer than 11 hosts have space. With 12 nodes, two full ones are
  enough, so nodes must fill evenly to the end.
- **Durability.** With random placement in a large cluster, almost any 4 simultaneous failures share
  some stripe.
- **Racks.** The loss of one rack should cost at most 3 fragments.

## Options

| Option | Drawback |
|---|---|
| Hash the object name (CRUSH) | Ignores free space, and moves data when membership changes. |
| Choose among all nodes, by free space | Unbounded node combinations, and a cost linear in the cluster size. |
| Copysets of exactly 11 | One failed or full member disables the set. |
| Copysets of 16, of which a stripe takes 11 | A set has 1,820 fatal combinations of 4 nodes, not 330. |

## Decision

Copysets have 16 nodes, and an average node is in 4. Every process derives them from the node list by
stride scheduling on capacity, with ties broken by an explicit hash. A cluster of up to 16 nodes is
one copyset.

A thread writes to four copysets at a time ([why](many-nodes.md)), each the emptier of two random
ones. A write takes one of them, and in it the nodes with the most free bytes. A
jitter of 10% of the free bytes spreads the load, and shrinks as the disks fill. Free space comes from
write responses, which are newer than the view. If the copyset cannot supply 11 healthy hosts within
the rack limit, the following are given up in order: the copyset, the rack limit, the avoidance of
suspects.

A suspect is probed in the background until it answers, so client requests never pay to discover that
it is still frozen. The delay before the probe starts at 10 ms, and grows eightfold up to 5 s if the
node fails again soon after a recovery ([hedging.md](hedging.md)).

## Measurements

Share of raw capacity in use at the first `kNoSpace`, with 1 GiB nodes, 4 MiB fragments, one writer and
no reserves (the cases of `NodeSelectorTest.FillsClustersEvenly`):

| Nodes | Racks | Nodes of 1.25 GiB | Used |
|---|---|---|---|
| 12 | 1, 4 or 5 | 0 | 99.9% |
| 13 | 11 | 0 | 99.5% |
| 14 | 1 | 0 or 5 | 99.7% |
| 14 | 4 | 0 | 93.9% |
| 100 | 10 | 50 | 99.99% |

With 14 nodes in racks of 4, 4, 3 and 3, the limit of 3 fragments makes the small racks fill first.

Covering every rack overloads nodes that are alone in theirs. The first rule skipped such a node once
it had half the free space of the emptier nodes. That was too late: 13 nodes in 11 racks stopped at
92.5%. The threshold is now 80%.

A choice takes 1.5 to 1.7 us with 14 nodes, and 1.9 to 2.2 us with 1,000 nodes in 25 racks (release
build, a loaded AMD EPYC virtual machine, three runs).

## Stored copysets

Deriving them reshuffles all copysets at each change of membership, and existing stripes stay where they
are. With 7,200 disks and 2% of them replaced in a year, the fatal combinations of 4 nodes would grow by up to
3.3 million every 2.5 days.

| Option | Verdict |
|---|---|
| Rendezvous hashing for each of the 28,800 positions | Stable without state, but 200 million hashes in every writer, and about 2% of the nodes get no copyset. |
| The cluster group stores them, and writers use only those | A new node is unused until the leader logs it, and a stale table has vacancies. |
| The cluster group stores a base, and each writer adapts it to its own view | Chosen. The table is only advice, so no rollback, recovery or old leader can make a placement invalid. |

`adapt_copysets` drops the nodes that are gone, fills the vacancies as the derivation does, and then replaces single
members while that evens the load and keeps the spread over racks. The leader logs its own result once the members have been the same for
5 s. A replaced disk changes at most 5 of 28,800 memberships. A view carries the table, 115 KB, only when its checksum differs.
Clusters of up to 64 nodes still derive theirs, because stride scheduling spreads a few racks better than single replacements do.

## Limits

- Deriving the copysets blocks the event loop for 2 ms with 1,000 nodes, and for 15 ms with 7,200. Adapting them was not timed. It
  happens once for each change of membership or capacity.
- A rebalance and the spreading of exposed chunks choose their destinations without regard to copysets.
