# A drain discarded retained sources

Found by a model testing the operator's tools. Four hosts were drained onto four others that ran on interim
disks, and were removed. When the original disks returned, the data was lost.

**Cause.** Retirement counted only the fragments that maps reference. The drain itself creates retained
sources on the nodes that it empties.

**Fix.** A shard reports the nodes that have retained fragments. The cluster leader retires none of them, and
checks again after every shard has stopped accepting references, because a late commit can become a source.
`status` names the obstacle. Moving no fourth fragment onto interim disks would not have covered the sources
of repairs and destages.

**Test.** `test_drain_waits_for_the_sources_of_data_on_interim_disks` in `test_drain_guards.py`, which fails
on 0.2.0.

**Cost.** Such a drain ends only when the disks are confirmed, which takes up to 7 days. A shard leader of
0.2.0 reports no sources.
