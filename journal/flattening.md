# Flattening

A clone kept its deleted parent's data for ever, and each rollback made every read of an unwritten
block visit one more map. The options were reasoned; only the chosen one was built.

| Option | Why or why not |
|---|---|
| The gateway reads inherited blocks and writes them back | It races with the guest's writes, needs a gateway for a detached volume, and marks every block as changed. Existing snapshots still need the parent. |
| Move the parent's chunks to the clone | No copy, but only for the last clone in the same shard. |
| Give the volume a new, complete map | Needs a switch under a running gateway, and does not cover snapshots. |
| Add the blocks at a version below all writes (chosen) | A map with a parent reserves version 1. The copy cannot conflict with a commit, a destage or a compaction, and every snapshot sees it. |

The job reads the map's oldest needed version, which the shard retains for it, and copies what
comes from an ancestor. Reading the parent would also copy what the clone has overwritten.

## The trap: a reader that still has the parent

Once the parent is gone, compaction drops zero entries. A gateway that loads such a range and still
consults its cached parent returns discarded data. The reverse, an old range without the parent,
returns zeros. So a view checks each loaded range's header against its own state, and repeats a
lookup during which the parent went away. Revoking the hold would not have reached the views of
snapshots and descendants.

| Seeded bug | Unit tests | Simulation, 200 seeds |
|---|---|---|
| No check of the range's header | Missed | 3 failed |
| Copy from the newest version | Detected | 31 failed |

## The bound on depth

Refusing a deep clone would also refuse a rollback. Flattening the new child would copy an image
once for each of 1,000 clones. So the parent is flattened, at depth 16, and the bound holds once that
has finished. Depth is recorded at creation, because ancestors may be in other shards. It is an
overestimate after an ancestor was flattened.
