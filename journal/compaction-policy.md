# Compaction policy

This is the policy and the model of 0.1.0. [late-cleaning.md](late-cleaning.md) replaces its thresholds.

## Problem

On the main job the gateways destage about 200 MB/s into a cluster whose chunks are 70% to 90% live.
Every relocated block is read, coded and written again, so the choice of victims is one of the largest
costs of the job. Reclamation must also keep a nearly full cluster writable, and return all space once
the cluster is idle.

## Model

`bench/compaction_model.cc` models 40 volumes of 256 MiB, Zipf 0.8 over volumes and 0.99 over blocks,
snapshots replaced every 30 s, and 218 MB/s of destaged chunks of 2 to 16 MiB. 14 GiB are available to
chunks. It warms up for 240 s and measures 120 s, with one seed. Jobs take no time in it, ages are
exact, and it has no page chunks, so it ranks policies and does not predict a cluster's figures. All
numbers below are **blocks relocated for each block destaged**.

A chunk's *gain* is its dead blocks divided by its live blocks. It is a victim if its score reaches a
threshold that depends only on the cluster's free space, so all volumes share it.

| Score | One output | Snapshot-only blocks apart | And 2 generations | And 3 generations |
|---|---|---|---|---|
| gain (greedy) | 2.65 | 2.06 | 1.93 | 1.87 |
| gain x relocation count | 2.40 | 1.89 | 1.76 | 1.76 |
| gain x sqrt(age in versions) | 2.30 | 1.81 | 1.72 | 1.69 |
| gain x age in versions | 2.24 | 1.80 | 1.70 | 1.67 |
| gain x sqrt(age in seconds) | 2.14 | 1.64 | 1.56 | 1.55 |
| gain x age in seconds | 2.01 | 1.59 | **1.53** | 1.51 |

| Variation | Results |
|---|---|
| Space for chunks: 13, 14, 15, 16 GiB (sqrt of seconds, 2 generations) | 2.72, 1.56, 1.13, 0.88 |
| Laziest at 8%, 15%, 25% free (sqrt of versions, 3 generations) | 1.57, 1.69, 1.89 |
| Merge after 5%, 10%, 20% of a volume is overwritten (the same) | 1.71, 1.69, 1.71, at 21.0, 11.5, 6.2 merges a second |
| Uniform writes, no snapshots: greedy, sqrt of seconds, seconds | 1.41, 1.14, 1.06 |
| The same in 11.5 GiB, 87% full (sqrt of seconds) | 4.06, without a stall |

- Separating the blocks that only a snapshot shows gains most: about a fifth, under every score. A
  second generation gains 4% to 7%, and a third at most 3%, which does not pay for smaller chunks.
- The first guess was that ages in versions would do, since chunks store no time. Seconds are 10%
  better, because a hot volume's versions pass 19 times faster than a cold one's. The leader
  therefore measures each map's commit rate, and converts.
- Greedy was expected to be the best for uniform writes, and lost by a third. A likely cause, not
  verified: with a threshold and not a global ranking, it empties young chunks when space dips.
- Capacity matters more than policy. Each GiB that the journal does not hold saves 20% to 40%.
- The narrowest band was the cheapest, but the real view of free space is a second or two old, and the
  gateways throttle at 2%. The band is 15% to 2%.

## Decision

| Condition | A victim needs | All runs are merged when the expected gain is |
|---|---|---|
| 15% free or more | gain x age / 30 s >= 4, with the age capped at 120 s | 0.5 blocks for each entry |
| In between | a threshold that falls quadratically | falling linearly |
| 2% free or less | gain >= 0.02 | 0.03 blocks for each entry |
| No commit in the shard for 5 s | gain >= 0.03 | 0.01 blocks for each entry |

A released snapshot always causes a merge of all runs, because what it frees is unknown until then.
Leader and worker call the same `select_victims`, so a job that the leader expects to gain does gain,
and an idle cluster stops. Eight or more chunks below 512 KiB are coalesced.

Apart from that, a range with more than 8 runs merges the fewest newest runs that leave each run
larger than all newer ones together. Such a merge may run beside a long compaction of the older runs.

The relocation limits of a shard's running jobs sum to at most its share of an eighth of the free space,
reserves included ([space-shortage.md](space-shortage.md)). If relocation fails, the job still merges. If the merged run cannot be written, the
job still removes the chunks without live blocks.

## On a real cluster

One run with 13 storage nodes of 256 MiB, one worker and one volume of 1400 MiB, which is 58% of the
usable space. After the prefill, fio wrote 2387 MiB of random 16 KiB blocks without an error, at
57 MiB/s on a loaded machine. Five seconds later raw usage was 1.884 GiB, against 1.880 GiB for the
live data, and it stayed there. The space of a 1200 MiB discard returned within 12 s. [Performance](../docs/performance.md)
has the main job's write amplification, and its rise from 70% full.
