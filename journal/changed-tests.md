# Are the changed tests as strict?

A model that wrote none of these changes compared each test with its predecessor.

| Change | Verdict |
|---|---|
| A resize while a migration's destination waits must be refused. | As strict against `EIO`, but it no longer requires that the disk grows. `test_disk_grows_during_a_migration[waiting]` keeps that as an expected failure. |
| The dirty bitmap after a flattening has a snapshot between its two. | Weaker: adjacent snapshots were no longer compared. Restored. |
| The CPU time of snapshot commands became a count of comparisons. | Weaker: it searched the index itself, not through the commands. It now fails with a scan in `find_snapshot`. |
| The CPU time of discards became `BlockCacheTest`. | Sufficient: the cache has no interface for a scan any more, and `TailTest` checks the evictions. |
| A count of a neighbor's reads during block status became an order of replies. | Stricter in the order: a later read precedes all 16 replies. It uses one connection, so it tests the yield and not a second volume. |
| The two other tests of overload, and those of repeated discards and narrowing | The same steps and limits. |
| Commands of 0.2.0, and `writable_bytes` after replacements | Stricter: more commands and their effects, and an upper bound. |
| Inherited losses, and two deleted snapshots | The same steps and conditions. The timeout is the usual 5 minutes, since 20 or 25 s only bounded the cost of an expected failure. |
| The rebuild in a full cluster with 400 small tails became a unit test. | As strict: the same tails on disks of half the size. |
| `test_retention_after_rollback.py` gives a drain 60 s. It and `test_second_recovery.py` have no control without the trigger. | Both are new. The bug delayed the drain by 7 days, and a test that must pass needs no control. |
| The health during a pause, and the traffic of a restart | Stricter than their [first versions](bugs/timing-dependent-tests.md), with the original limits. |
| The fixtures of `JobAdoptionTest`, `ConcurrentFlattenTest` and `FifoCacheTest` | No assertion changed. |
| `test_top_ranks_volumes_and_names_a_paused_node` repeats an incomplete sample if its load has stalled. | As strict without a stall, and the accepted sample must pass every earlier assertion. Slightly weaker with one: a gap of 1 s during either command excuses a volume's absence from the 3 s sample, which implies a gap of 1.5 s in that sample. Absence from the 1 s table implies only 0.5 s, so load could still fail the test. As the reader proposed, each command is now checked against half of its own interval. |
| The simulation's `SequenceWriter` also excuses `EIO` after a forced quorum of a rolled-back shard, if a destage or compaction followed its last write (seed 948). | The old oracle was wrong: it excused `EIO` only after a lost write, but a lost edit also frees fragments that the recovered state references, and [a recovery](../docs/disaster-recovery.md) allows that `EIO`. The check of content is unchanged. The new oracle is narrower than that promise, but not as strict as possible: it does not check that the edit was lost, so it also excuses `EIO` if the recovered replica has the edit. Recording the edit's log position and testing it with `holds_entry`, as for writes, would close that gap. |

The three removed tests of CPU time and block status each passed once more, unchanged. They stay removed because they measure speed.
