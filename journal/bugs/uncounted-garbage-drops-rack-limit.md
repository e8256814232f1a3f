# Overwrites on unequal racks lost the tolerance of a rack

**Found by** a model testing [the fix for unequal racks](unequal-racks.md).

**Symptom.** Racks of 12, 3, 3, 3 and 3 nodes, or of 5, 5, 5 and 2, had disks of 128 MiB, and 8 volumes held 75% of `writable_bytes`. After about 30 s
of 1 MiB overwrites at 8 to 10 MiB/s, the free share rose from 3% to 31%. For 30 to 40 s, every new chunk then had over 3 fragments in one rack:
95 to 146 chunks. Without the large rack, 72 to 111 MiB were unreadable. Small overwrites near the racks' capacity exposed 6 to 193 chunks.

**Causes.**

1. The rack limit ended once the live bytes passed 95% of the racks' capacity. They are an upper bound: a replaced block counts as live until its
   replacement is destaged and its range is counted. Space was then counted by hosts alone, so nothing cleaned or destaged.
2. A placement took a fourth node of a rack whenever the others were full for a moment. So did the replacement of a rejected fragment.

**Fix.**

- The limit ends only if a lower bound passes 95%: the live bytes without those that were written since the last count (`uncounted_bytes`).
  While the two bounds disagree, shards count all garbage. Discards do not lower the bound, or a trim of unmapped blocks would bring the limit back.
- A gateway's writes and destages get `kNoSpace` instead of a fourth node in place of a full one, and wait as on a full cluster. Where a write would
  then fail, the gateway gives up the limit until space has returned. Rebalancing and spreading fail instead of exposing a chunk.
- Gateways [destage earlier](undestaged-garbage.md).

Saturating overwrites of 70% of the data, on 24 simulated disks of 32 MiB. Each cell has the most exposed chunks and segments, and the load's duration:

| Data, of `writable_bytes` | Writes | Before | Lower bound, and writes wait | Also destages and replacements |
|---|---|---|---|---|
| 75% | 1 MiB | 90, 1 s | 1, 2 s | 0, 2 s |
| 90% | 1 MiB | 112, 4 s | 1, 22 s | 0, 22 s |
| 75% | 16 KiB | 191, 2 s | 29, 10 s | 0, 11 s |
| 90% | 16 KiB | 154, 13 s | 40, 37 s | 26, 34 s |

Five more seeds gave 0 in the first three rows, and 12 to 28 in the last.

**Cost.** Overwrites get the rate of cleaning, and the longest took 8 s. Without workers, writes wait for 60 to 90 s before they exceed the limit.

**A regression.** A model's writes got a lasting `ENOSPC` with 30% free while the cluster group had no quorum. Placements kept the limit of the last view,
but the timeout judged it by the nodes' current use, found no limit, and so did not suspend it. It now also suspends an outdated one (`test_racks_without_cluster_group.py`).

**Open.** In the last row, compaction finds its reserve in the smaller racks used up, and exceeds the limit. At those moments, 5 or more of the 12 nodes there had rejected a put
within 250 ms, while about 3 had most of the free space. These changes were run on that load, with 2 to 4 seeds each:

| Change | Most exposed chunks | Duration |
|---|---|---|
| None | 17, 25 | 44 s |
| Half of the relocation budget | 7, 49 | 85 to 89 s |
| A quarter of the output chunk's size | 53, 57 | 46 to 56 s |
| Half of the budget, and half or a quarter of that size | 10 to 147 | 57 to 95 s |
| The worker keeps the limit, so its job fails and is repeated after 2 s | 0 | 73 to 82 s |

The last one is not safe: data that once exceeded the racks leaves them without the reserve, and cleaning could then never free them.

**The report of "0 MiB writable" at 31% free.** These racks cannot use 31% of their disks, so the figure is true once the smaller ones are full. Writes then
continued only by exposing chunks, and now wait.

**Tests.** `test_uncounted_garbage.py`, `RackLimitWorkloadTest`, and `RackLimitTest`, which has the expected failure.
