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

**What remains.** Nothing tells a replacement from an interim disk, so the 7 days stay. A complete copy of a
stopped disk has the same bytes as its original, and so gets no sources: see `known_issues/test_interim_disks.py`.
