# Sources were dropped for space or age

Found by a model reading the journal, and then reproduced in simulated clusters. Data was lost when the original
disks returned, in each of these cases:

| Cause | Fix |
|---|---|
| A full source table retained nothing, and reported success. | It refuses the job. It always accepts a repair, which would otherwise wait for itself. |
| A full cluster released all sources. | It does so only for disks whose node has `accept_data_loss`. Otherwise it releases only newer objects that depend on the interim disks themselves. |
| Up to 3 disks were confirmed after 10 minutes. Slow swaps in turn never counted as 4, and the return of the first original confirmed the other three. | Every such disk stays unconfirmed for 7 days. |

**Tests.** `FullSourceTableTest`, `OldCopiesTest.FullClusterKeepsTheSources` and the two `ChunksSurvive` cases of
`DiskConfirmationTest`. All failed before the fix.

**Cost.** After over 3 disks of one stripe were replaced within 7 days, sources use space, and writes can fail
or wait until the operator sets `accept_data_loss`. `status` warns of that. Repairs can grow the table beyond its limit.

## Further causes

| Cause | Fix | Test |
|---|---|---|
| A forward step of the wall clock confirmed the disks. | Leaders count monotonic time, and log it from format version 3 on. Each change of the leader can add 10 minutes. | `ChunksSurviveAForwardStepOfTheWallClock` |
| A release for space judged a chunk by its placement before a pending edit. | No release selects a chunk with a pending edit or retention. | `PendingEditTest` |
| A complete copy of a disk file passed for a restart. | The registration identifies the file by its inode and birth time. | `test_interim_disks.py` |

**What remains.** Nothing tells a replacement from an interim disk, so the 7 days stay. A node that continues on its own
file sees the same bytes and messages whether or not a copy exists. To survive a rollback to that copy, the cluster could
never delete moved data: see `known_issues/test_storage_rollback.py`. Copies of block devices are not recognized.
