# Cleaning late, in the order of a score

## Problem

With a buffer of 0.5% of the data, 0.1.0 wrote 4.7 and 6.3 disk bytes for each user byte at 70% (Zipf,
uniform), 10.5 and 18 at 85%, and 34 after overwriting 4% and pausing. Changing its thresholds gained 3%.

The [old policy](compaction-policy.md) had a threshold and no ranking. A loaded cluster stays at the
lowest threshold, so every range copied chunks that were up to 98% live. Ages were seconds, capped at 120.

## Model

`bench/compaction_model.cc` now models the cases of `bench/production-ratios`. Disk bytes for each user byte:

| Score, with 4% reserved and two generations | Zipf 70% | Uniform 70% | Zipf 85% | Uniform 85% | Month |
|---|---|---|---|---|---|
| Gain (dead blocks for each live one) | 3.50 | 4.43 | 5.63 | 7.80 | 3.53 |
| Gain x age | 3.28 | 4.43 | 4.75 | 7.81 | 3.34 |
| **(Gain / log(1 + gain) - 1) x age** | 3.29 | 4.43 | 4.75 | 7.81 | 3.34 |
| The same with one generation | 3.30 | 4.43 | 4.85 | 7.81 | 3.34 |
| The same with 6% reserved | 3.38 | 4.58 | 5.23 | 8.97 | 3.43 |

The third score is exact for blocks that die at a constant rate, and was expected to win. It only ties. It
was kept for its unit: with age in cluster capacities written, its inverse is the copies that one more unit of
free space costs. So "keep as much free space as costs 0.07 copies for each destaged block" is a linear rule,
which holds at any size and rate, and equalizes shards without messages.

**Two points of reserve cost more than any choice of score.** On 1 GiB disks, the reserves fell from 3.5% to
1.2%, and the log's 14 zones from 5.5% to 1.4%.

## Decision

- A shard ranks its ranges. A range's score is the mean of its best victims, after the cost of merging its
  runs. Maximizing that also sizes the job.
- One job runs at a time, unless the next scores three times the threshold, and so on.
- The free share is the view's recent mean, less what the shard has added since.
- An idle shard copies only chunks that are a third dead, or a fifth after a deletion.
- A relocated block is copied once in the worker, into its fragment. Outputs have up to 32 MiB.
- The journal follows the spare space, which the cluster leader now publishes. Following the free space, it fell
  to its minimum, and writes waited for it: the main job at a quarter of its size had a write p99 of 491 ms.

## Measurements

Each figure is one run on a loaded machine, on a tmpfs. Other parts of the data path changed between runs.

| Change | Case | Before | After |
|---|---|---|---|
| Ranking alone, with the old zones | Uniform 85%, 512 MiB disks | | 13.6 |
| Also smaller zones | Uniform 85%, 1 GiB disks | | 8.5 |
| Survivors separated by their victim's gain, not by their relocation count | Zipf 85%, 512 MiB disks | 6.59 | 6.48 |
| The idle threshold | Idle; 128 MiB disks before, 1 GiB after | 34 | 3.2 |

[Another entry](figures-before-0.5.0.md#production-ratios) has the final figures. On disks of 256 MiB, uniform 70% still cost 6.3.
A trace showed 1.85 copies for each block where the model gives 1.8 for the remaining space, so small rigs
mostly measure their overheads.

## What failed

| Attempt | Result |
|---|---|
| Subtracting the shard's growth with an exponential decay | Seconds after a prefill it estimated 0% free at 20%, and copied chunks with 2% of garbage. |
| Coalescing every range above 256 chunks more than it needs | It rewrote data that had just been written in 1 MiB requests. It now applies to large shards only. |
| Smaller zones without another change | The log cleaner's tolerance is in zones, so it copied 121 MB/s on the main job. It now follows the log's live bytes. |
| Faster packing of run pages | 7.7% to 6.3% of the worker's profile. Counting live blocks a third as often should gain more, and was not measured by itself. |

The worker misses its budget of 2.5 µs for each operation of the main job. In the steady state it reads 68 to 98 MB/s at
50,000 ops/s, and the floor assumes 50. Of its profile, 41% is the kernel, 12% copies, and about 17% merging.

At a quarter of its size and of its rate, the main job had no throttled write in seconds 55 to 115, 3.16 disk bytes
for each user byte, and 6.5 µs in the worker. At a quarter of its size and the full rate, on a loaded machine, its
write p99 was still 315 ms. Whether that was the throttle or the machine was not determined.

Uniform writes at 70% cost 5.13 and 5.34 in two runs, against a target of 5.2. Of the second, 0.85 is log padding and
Raft, for which the model allows 0.25. Relocation is 1.28 blocks, against the model's 1.03.
