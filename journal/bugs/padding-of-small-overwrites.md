# Small overwrites fill a cluster with padding

**Found by** a model testing [the fix for small tails](small-tails.md). That fix, 46a197d4, makes an older bug begin earlier.

**Symptom.** Without a fault, 14 disks of 64 MiB held 4 large volumes, and 200 of 64 KiB. Each small one got one or two overwrites of 4 KiB a second.
They then failed with `ENOSPC`, and the idle cluster stayed full, with `dead_bytes` of 0. No data was wrong. Each cell is one run:

| Data, of `writable_bytes` | Gateways | Before that fix | After it |
|---|---|---|---|
| 87% | 4 | Stalls of 9 s | Stalls of 30 s |
| 88% | 4 | Stalls of 6 s | `ENOSPC` |
| 91% | 4 | `ENOSPC` | `ENOSPC` |
| 91% | 1 | Not run | `ENOSPC` |

Disks of 256 MiB or more, whose live limit leaves more space, were not tried.

**Cause**, from the code. When space is low, gateways destage all tails, so each overwrite becomes a chunk of 88 KiB. `is_padding_due` starts that earlier
on several gateways. Compaction merges no fewer than `kMinCoalescedChunkCount` (8) small chunks of a range, so each range can keep 7.

A busy shard did not even merge 8, because `is_scan_worthwhile` weighed their padding against the overhead of a job.

**Fix.** Below a free share of 0.75%, compaction merges from 2 small chunks on, and ignores that overhead. Each such job leaves at most one small chunk, so the
jobs end. The worker recognizes the policy by its `small_chunk_block_count` (`reclaims_padding`). An older worker would merge nothing and get the same job again,
so a shard uses that policy only from format version 5.

With 91% and 4 gateways, the load then had no error, and the longest write took 1.9 s.

**Cost.** On a full cluster, each such overwrite may take a compaction job. A shard also keeps examining the ranges that have 2 to 7 small chunks.

**Test.** `tests/integration/test_padding_of_small_overwrites.py`, which failed in the third round of overwrites without the fix.

**Beside retained sources.** Simulation seed 21002553 replaces 10 of 16 disks of 2 MiB, and its flattenings then waited for space without end at db9b884c. It passes with the fix, on
another schedule. On the original schedule, the fix ended the wait if it was switched on at about 100 s, but not at 132 s. Those merges retained their sources, so they raised
the used space from 28.7 to 32.7 MB until compaction had no reserve. [Cleaning does the same](retention-costs.md) during those 7 days.
[Such merges no longer run](merges-beside-sources.md).
