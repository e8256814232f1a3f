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

**What remains.** With fewer than 8 confirmed hosts, that repair may have to take a fourth interim disk, also
because a rebalance has taken the last confirmed one. The chunk then needs an interim disk. `known_issues/test_interim_disks.py` shows it. A source for the first three fragments too
would add a record for every chunk of every replaced disk, for 7 days. That was not built.
