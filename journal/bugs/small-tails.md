# Destages of small tails used up the reserve for repair

Found by models testing storage faults and reported problems (storage 11, reports 5). With 400 volumes of one block in a full cluster, a replaced disk
was never rebuilt.

**Cause.** A journal block takes 5.5 KiB, and the smallest chunk 88 KiB. That growth was due only once the cluster was full, and a destage is a
segment's only repair.

**Fix.** A gateway sums the growth of its tails. When that exceeds the available space plus half of the step to the repair reserve, it destages all
tails, and writes of data wait as on a full cluster.

**Test.** `SpaceTest.ReplacedDiskIsRebuiltInAFullClusterWithManySmallTails`.

**Cost.** Such a cluster gives `ENOSPC` sooner, by the space that it could not keep anyway.

**Several gateways** do not know each other's sums. With 400 tails on 1, 2, 3 and 8 simulated gateways, 0, 26, 292 and 270 chunks were degraded after
a minute. Each now destages its tails once their growth exceeds half of an equal share of the available space (`SmallTailsTest`). That is too late only if
the last space fills within the view's lag, as in that test's expected failure. A fixed share of the reserve would need no view, but was rejected on paper:
beyond about 680 small tails on 14 large disks, every single block would become a chunk at once.

**Open.** The chunk still takes 88 KiB (`test_small_tails_take_little_space`). These were compared on paper:

| Option | Why not |
|---|---|
| Leave small tails in the journal | The first disk failure then needs the same growth, when there may be no space. |
| Repair segments in place | A segment's fragments have no repair names, and views load a segment's placement once. |
| Store small fragments in the log, without their zero rows | 16 KiB, but a new storage format for the cleaner, the scrub and the salvage. |
