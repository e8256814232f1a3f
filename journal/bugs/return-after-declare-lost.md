# A node that returns after `declare-lost` can leave its shard without a leader

Found by a model that tested the fix in [staged-return-with-vacancy.md](staged-return-with-vacancy.md). Of 3 metadata nodes, C was vacated, and the power failed while only the leader A
held a write. A was declared lost, and C's catch-up was interrupted. Then all three ran on their current disks, and the shard had no leader, in 3 of 3 runs. Release 0.4.0 recovers.

**Cause.** B wins with a replacement, and appends an entry at the index of A's. `intersects_every_quorum` assumes that only voters elect, so A takes B for a leader on old disks
and ignores it. B wins each election, and needs A.

**Open.** The rule stays, because the bug that it fixed loses an acknowledged write, and this one only waits. Stopping A and declaring it lost again restored service in one run, and `force-quorum` was refused.
A fix needs a durable mark of an election with replacements.

**Test.** `known_issues/test_return_after_declare_lost.py`.
