# One dead node made the retained sources useless

Found by a model testing the core. Four nodes ran on interim disks, and a fifth died and was repaired. When the
originals returned, reads waited for the dead node.

**Cause.** The source of a repair has only 8 fragments outside the interim disks, and is not repaired. The reader
decoded each placement alone. A repair could also put the dead node's fragment on a fourth interim disk, whose
source then had only 7.

**Fix.** A reader whose sources fail combines the placements of each chunk. A replacement takes a fourth
unconfirmed disk only if no other host can store it.

**Tests.** `OneSpareHostTest` and `SpareHostsTest.ChunksSurviveTheRepairOfADeadNode`, which failed before the fix.

**Cost.** Such a read first probes one row of each placement. A replacement may exceed a rack's limit until the
chunk is spread again.

## A forced fourth interim disk

With fewer than 8 confirmed hosts, the repair has to take a fourth interim disk. It now also stores the fragment on a
confirmed disk, beside another fragment of the chunk, and names that copy in the source. A source for the first three
fragments instead would add a record for every chunk of every replaced disk.

**Tests.** `InterimSpareHostsTest`, `test_interim_disks.py` and `test_chunks_survive_a_rebalance_onto_the_spare_host`,
which failed before the fix.

**Cost.** One more fragment for each such repair, for up to 7 days.

## Further failures during the 7 days

The copy was omitted if no confirmed disk accepted it, and was not rebuilt if its node died. The source of a destage or a compaction was lost with its fourth node,
although the chunk itself had been repaired after each failure.

| Option | Verdict |
|---|---|
| Rebuild the fragments of each source. | A source is often unreadable until the originals return. It also holds dead blocks, may be a segment, which has no repair names, and may belong to another shard. |
| Copy fragments of the chunk from interim disks to confirmed ones, and retain them as one more source. | Chosen. The chunk is readable now, and the reader already combines its placements. No stored format changes. |
| Do that for every chunk with sources. | It needs no trigger, but takes space from clusters that have merely replaced four disks. |

**Fix.** `SourceRepairPlanner` orders the fewest copies that leave a chunk 8 fragments if all interim disks leave.

**Tests.** `RepairSourceTest` and `CompactionSourceTest`, whose reads hang without the fix.

**Cost.** For such a chunk, one more fragment for each interim or lost one above three, for up to 7 days. The shard's leader scans its source table once a second. The drain of a node with such a copy waits for its release.

**Two gaps**, which a model found by reading, both showed in a test:

| Gap | Fix | Test |
|---|---|---|
| An old copy of a disk lacks a source's fragment, and nothing reports that. With three of them and one dead node, no copy was made. | Once a source has lost a fragment, those on substitutes count as lost too. Counting them always would add copies to every cluster with six old copies and no failure. | `ChunksSurviveThreeRollbacksAndTheDeathOfANodeOfTheirSources` |
| The record of a copy replaced the placement of a pending repair, which could then lose its sources before its commit. | A request without a pending edit keeps the recorded placement. | `AddedSourceDoesNotHideAPendingRepair` |

**Eight old copies** without a failure got no copies, so a source was lost if four of them lacked it and the originals of the others returned. From 8 old copies in a source on,
their fragments now count as lost (`ChunksSurviveTheReturnOfFourOfEightOriginalDisks`, whose read got `EIO` before). Such a chunk gets 5 or more copies for up to 7 days.
Replacement disks do not count toward the 8, because they were present when the source was written to them.

**What remains.** Nothing is copied if no confirmed disk has space. A damaged fragment of a source is not noticed while its node runs. Originals that return after 7 days
[cannot be covered with finite space](../losses-beyond-the-fault-model.md), as `ChunksSurviveALateReturnOfTheOriginalDisks` shows.
