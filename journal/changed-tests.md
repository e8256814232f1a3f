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

## Changes during the fixes of 0.5.0

A mutation is a temporary edit of the product that restores the bug, or a part of it.

| Change | Verdict |
|---|---|
| `test_retry_after_enospc_does_not_apply_a_partial_block_twice` uses the live limit, and skipped itself if the write got no `ENOSPC`. | Weaker: a skip passes CI. It now refills the cluster and repeats the write in another range, and fails after 16 writes without `ENOSPC`. It fails with a mutation that gives the retry a new cookie. |
| `test_drain_ends_after_a_forced_removal_on_the_same_host` stops the worker. | As strict: it fails with a mutation that counts the removed disk's sources. With a worker, the drain may wait for a copy, which is a known issue with its own test. |
| Guests give `systemctl` a D-Bus timeout of 300 s instead of 25 s, and repeat an `unmap` whose wait the poll has missed. | As strict, by reading. The blocked commands that these tests look for never end, and the timeout does not cover the wait for a job. A missed `unmap` that succeeds fails the test. |
| `RestoredLossTest` replaces an integration test. | Weaker: it lost only a segment, and passed with a mutation of the listing of chunks. `RestoredChunkLossTest` fails with it, and also checks the warnings. It has 11 nodes instead of 14. |
| `StoredCopysetsSurviveRestartsAndLoseOnlyADrainedNode` allowed 3 to 5 changed copysets instead of 4. | Weaker: 3 passed, and so did any number of changes within one copyset if `adapt_copysets` made them. It now requires that the drained node leaves exactly 4, and that at most one other membership changes. That one is the function's balancing, which its unit test allows. |
| `test_unapplied_write_survives_a_gateway_restart` waits 10 s before its write. | Weaker: the original schedule still gets `EIO`. It is an expected failure again, beside the new test. |
| `FirstAttemptKeepsItsPrefixAfterAnotherHasBegun` separates two volumes instead of moving one twice. | As strict: it fails with a mutation that replaces the prefix. The original schedule had no test any more, and is now `FirstAttemptGetsTheResultOfAnotherAfterTwoMoves`. |
| `test_lost_quorum_is_named_to_the_holder_of_an_issued_token` no longer waited for later refreshes. | Weaker: the first response could satisfy it. The wait is restored. |
| `test_cancelled_removal_stops_its_flattenings` waits for the end of the flattening. | Sufficient: without a worker, only the cancellation can end it. |
| The expected failures of the dashboard, the balancer, silent pipes and detached guests wait for 5 minutes instead of 10 to 60 s. | The same or more conditions. The short timeouts only bounded the cost of an expected failure. |
| A keyed retry after several moves must succeed instead of expiring, and `keyed_move.pml` allows both. | Stricter in the test. The model keeps its assertion that a change applies once. |
| The tests of versioned buckets and of future times followed two fixes that were undone. | The refusal of a store that overwrites objects is required again, and both bugs have an expected failure. |
| `RestoredLossTest` no longer waits a minute after the resumption. | Stricter: the nodes must have reported their losses by then. |
| `test_tolerance_of_zero_stands_out` matches `writes` instead of `stall writes`. | It follows the new sentence, in an element that the original test did not check. The comparison of the styles is unchanged. |
| A repeated backup that is lost must be replaced instead of refused. | As strict: it must then restore. |
| `test_gateway_removal.py` became a case of `test_uri_gateway.py`. | Stricter: a client without a relay must still block the removal, and the relay must write afterwards. |
| `test_rack_maintenance_and_drain` ends a token's permit with `--force`, and the tests of the balancer use its new default. | They follow changes that the changelog lists. `test_permit_holders.py` and the case with `balance_shards = 0` cover the other behavior. |
| `test_new_range_is_readable_after_a_migration` accepted a refusal or a readable range. | Stricter: `test_guest_resize.py` requires the refusal for both kinds of destination. |
| The test of a guest that restarts after a change to TLS | Stricter: the first guest must also write, and fail over. The control in which the second gateway keeps plaintext is gone. |
| Overwrites after restarts in a shard's outage may wait, as an expected failure, but get no `ENOSPC`. | Stricter: `ENOSPC` now fails the test. |
| `SmallTailsTest` fills the cluster slowly. | A new case. The original load remains as an expected failure. |
| Damaged packs, killed restarts, and devices that are added after a failover | The original schedule passes, or remains an expected failure beside a narrower one that passes. |
| In `OwnershipTest`, `kDuplicate` has a distant identifier. | As strict for guests of two relays. Adjacent identifiers now imply an order, which a new unit test and `test_guests_at_finalization.py` check. |
| Other expected failures that became normal tests, and edits of fixtures | The same steps, and the same or more assertions. `test_uncounted_garbage.py` allows no exposed chunk instead of 20. |
