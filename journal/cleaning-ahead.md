# Cleaning ahead of the writes

## Problem

Cleaning [fell behind](bugs/cleaning-falls-behind.md) although a fifth to two fifths of the space was dead. The first guess was that it started too late,
so that a larger reserve would cure it. A trace of each job's copied and freed blocks showed that the choice of victims mattered more.

## Measurements

16 storage nodes of 512 MiB on a tmpfs, 2 shards, 1 worker, and 8 gateways with 23 volumes of 18 MiB each: 57% live. The load is the main job's writes, 8 in
flight on each volume. Each row is the end of one run of about a minute. **The machine was overloaded by varying amounts**, so only the ratios are comparable.

| Code | The worker's jobs at once | Free share | Blocks freed for each copied one | Disk bytes for each written byte | Writes a second |
|---|---|---|---|---|---|
| Before | 1, of about 50 ms | 3% to 6% | | About 4.7 | 18,400 |
| With the reserve | 1, of about 130 ms | 1% | 0.67 | 7.0 to 7.9 | 4,300 |
| Also turns between cleaning and counting | 1, of about 110 ms | 0.6% to 2% | 0.39 | 9 to 13 | 3,100 |
| Also a least gain for victims | 1, of about 55 ms | 5% | 1.13 | 4.3 to 4.5 | 17,100 |
| Also small jobs that share a slot | 2 slots | 11.5% | 0.84 | 4.1 to 4.4 | 40,200 |
| The same with shares of 14 s instead of 6 s | 2 slots | 12% | 0.88 | 4.1 to 4.3 | 18,300 |

- **The reserve alone cures nothing.** It only brings the threshold to 0 earlier.
- **Turns alone failed too.** One shard then found its garbage, but the other had none left, and took half of the jobs for chunks that were 97% live.
  The threshold of the score had equalized the shards, and at 0 it no longer did.
- At 11.5% free, the nodes' own log cleaning fell from 50 MB/s to 7, at twice the write rate. That pays for the fuller victims.
- Longer shares would keep an overloaded cluster further from full, but halved the rate here. Dropped.

The slots, the smaller claims and the concurrent writes of a job's last chunks were not measured by themselves.

## Decision

| Change | Reason |
|---|---|
| A victim needs half of the cluster's mean gain. The bound fades out below 0.75% free. | Some chunk always has the mean, unless its shard is down or a snapshot hides it. |
| After a cleaning job, the next one counts garbage if any count is due. | The ranking holds only what has been counted. |
| The reserve covers the shares and one job, and the nodes' pauses of compaction follow it. | A job frees nothing before its end. Fast disks have short jobs, and so pay little. |
| The job's part of the reserve is at most the square of the spare space. | Free space costs most in a full cluster. The same bound on the shares' part made cleaning oscillate on 150 nodes at 81% live. |
| A compaction takes a slot in proportion to its memory, and claims at most twice the blocks that it expects. | On 100 machines, 64 slots held jobs that copied 4 MB in 0.8 s. |

A job's reads and writes do not overlap. Most jobs fit in one batch of 64 MiB, which has nothing to overlap with.

## Cost

Disk bytes for each written byte, from one run each.

| Case | 0.4.0 | Now | Target |
|---|---|---|---|
| `bench/production-ratios`, uniform at 70% | 5.0 | 5.1 | 5.2 |
| Uniform at 85% | 8.8 | 9.0 | 9.3 |
| Zipf at 85% | 5.7 | 5.67, and 5.44* | 5.7 |
| Zipf at 70% | 3.2 | 3.5* | 4.0 |
| Uniform at 70%, at half the size and rate | 5.24 | 5.26 | |
| The main job at half its size and rate, with `--block-skew 0.6`, on a tmpfs | 3.94 | 3.92 | |

The full-size figures of 0.4.0 are those of its manual, and the others are from the commit before these changes. Only the runs with * had the smaller claims.
Uniform writes at 85% still exceed what cleaning sustains: their p99 was 28 s at the offered 20,000 a second.

## What stands in the way

On 100 machines, steady cleaning left 132,000 of 246,000 operations a second, or 54%. It had left 30%, and the target is 70%.

- **The 8 one-core workers were saturated**, at 518 MB/s, and storage nodes were 10% idle. A worker sends about one byte for each written byte, so
  70% needs more workers or fewer copies. The run was still moving the prefilled data, which costs more than the steady state.
- Half of the gateways were throttled to a third of the others' rate. The likely cause is that they suspected so many late nodes that they saw an outage.
  [That number is now bounded](bugs/slow-node-delays-puts.md), but the unfairness did not reproduce on one machine, so **the cause is unproven.**
- With snapshots that rotate, cleaning is a sawtooth: it idles after a deletion, and peaks before the next one. A flatter threshold was not tried.
