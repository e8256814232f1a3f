# Copies for degraded sources filled the confirmed disks

Found by a model testing [the repair of sources](unrepaired-sources.md), which introduced it. On 11 hosts, 8 disks were replaced while the cluster was empty, 64 MiB
were written, and 2 nodes stopped for 45 s. Writes then got `ENOSPC` after 125 to 135 of 223 writable MiB.

**Cause.** `SourceRepairPlanner` ordered copies for any degraded source, also for one that was written after the replacements, on the same disks as its chunk. Such a
source protects nothing, and low space releases it. The copies are on other disks than the chunk, so that rule kept them.

**Fix.** The planner ignores such sources, by the criteria that `SourceRetainer` uses: both call `newer_sources.h`. The same run now writes all of its 164 MiB.

| Other option | Why not |
|---|---|
| Release the copies under low space. | A copy outlives the sources that it was made for, so nothing would show that it protects no data. |
| Release the copies when the nodes return. | The disks would still fill during the outage. |

**Test.** `NewerSourcesTest`. Without the fix, the outage added 10.8 MiB to a volume of 16 MiB.

**Cost.** If disks are exchanged for old copies a second time within the 7 days, data that was written between the two exchanges gets no copies. A step of the sweep that
finds a candidate scans the source table once.

**What remains.** Data that was written before the first retention in its map counts as older than the replacements, and still gets copies: 9 MiB in this run.
