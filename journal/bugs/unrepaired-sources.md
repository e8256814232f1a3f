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

**What remains.** The copy is omitted if no confirmed disk accepts it, and is not rebuilt if its node dies.
