# Fragment store: segments stay in the log

## Problem

A busy node takes about 70 MB/s of 512-byte appends on a 2 GiB disk. Most segments live for seconds,
and a few for minutes. Users must be able to fill over 90% of that disk.

## Decision

Segment data is written once, in the log, and indexed with 16 bytes for each append. Copying it to
extents, as chunks are stored, would double the writes for data that is about to be deleted.

The cleaner tolerates garbage in sparse zones up to half of the free space, and at most 256 zones.
Beyond that it copies the survivors of the sparsest zones forward. A fixed age limit was rejected,
because it copies long-lived segments even on an empty disk. A relocation is an ordinary append record
of a range that already exists, so replay needs no extra case.

Checkpoints are written part by part while the index changes, because a 10 TB node cannot serialize
millions of fragments in one loop iteration. This requires idempotent records, and recovery claims
extents only after the replay.

## Measurements

One `FragmentStore` on io_uring and a 2 GiB file, without RPC, release build. 16 writers each append
32 cells of 512 bytes in a request, for 6 seconds. One segment in 32 lives 20 times longer than the
rest. The 32-core machine and its disk were shared with compilers (load average 24 to 74), so the
throughput says little. Three runs each:

| Filled with chunks | MB/s of cells | Disk bytes for each cell byte | User CPU for each cell, ns | `kNoSpace` | Recovery, ms |
|---|---|---|---|---|---|
| 0% | 344, 78, 83 | 1.13, 1.10, 1.11 | 367, 494, 308 | 0 | 257, 393, 30 |
| 80% | 104, 94, 76 | 1.22, 1.22, 1.19 | 543, 555, 500 | 0 | 56, 117, 80 |

The 40-byte header of each cell accounts for 0.08 of the amplification.

## Faults

The model test passed 1,000 seeds with crashes, failed writes and full disks, and 1,000 with bit rot
as well (`CALDERA_SEED_COUNT=1000`). Three seeded bugs each failed it on its first seed: no sync after
a large chunk, no sync before a superblock, and reusing extents before the deletion is durable.

## What went wrong

- The bit rot test first read wrong rows. It gave all chunks one row seed, so a chunk whose deletion
  was lost with the log accepted the rows that had replaced it. Writers use one seed for each
  fragment, and now the test does too. After damage to the log, that seed is the only protection.
- The first node treated any change of its identifier as a foreign cluster. A disk that returns after
  it was replaced gets a new identifier from its own cluster, and could never start again.
- The fuzzer found that a log position near 2^64 in a segment record made the zone accounting loop
  without end.
