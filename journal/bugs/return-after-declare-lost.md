# A node that returned after `declare-lost` left its shard without a leader

**Found by** a model that tested the fix in [staged-return-with-vacancy.md](staged-return-with-vacancy.md), and then by CI.

**Symptom.** Of 3 metadata nodes, C was vacated, and the power failed while only the leader A held a write. A was declared lost, and C's
catch-up was interrupted. Then all three ran on their current disks, and the shard had no leader. Release 0.4.0 recovers.

The test's variant without a write failed now and then, for the same reason: after writes, a leader logs its witnessed position. With the
follower stopped for 250 ms instead of 20, that command was only on A's disk in 5 of 6 runs, and exactly those 5 failed.

**Cause.** B wins with a replacement, and appends an entry at the index of A's. The holder count assumed that only voters elect, so A took B
for a leader on old disks and ignored it. B won each election, and needed A.

**Fix.** The count only inferred who had voted. The first entry after a recovery election now lists the voters, and the log keeps that list with the
term's start. A voter refuses a candidate that lacks its entries. So if a holder of the contradicted entry is in the list, it voted from an older
disk, and the replica ignores the leader. A is not in B's list, and follows B. The count is gone.

The divergent entry is a command whose term's first entry has committed, so the leader's entry at that index starts a term. In a fork,
that is a recovery election: no replica is admitted before an entry of the fork commits. Ordinary elections therefore need no list.

| Option | Verdict |
|---|---|
| Mark only the elections with replacements, and keep the count | Not built. The count needs the other voters' reports, which [loses a write](staged-return-with-silent-voter.md). |
| Encode the mark in the term | Not built. The term is chosen before the votes, and older releases choose it at random. |
| Write the list only from format version 5 on | Not built. A restarted leader has not applied that version yet, and older releases ignore the list. |

**Cost.** 8 bytes for each voter of each recovery election among the last 256 terms, in checkpoints and replica reports.

**Model.** `returned_disks.pml` now has elections with a replacement, and replicas that miss reports. It passes in 8.7 million states.
`COUNT_HOLDERS`, the former rule, ignores a needed leader without any old disk.

**Limits.** These follow from the rule, and were not observed.

- A leader of release 0.4.0 writes no list. A returned replica ignores its fork only while that has a quorum without it.
- A replica that held an unacknowledged command, voted from an old copy and got its disk back cannot tell that from a loss. If the leader is
  still unconfirmed and needs it, the group waits for another voter or for `force-quorum`. So it does if the command came from a later leader, which
  takes three `declare-lost` commands without a commit between them.

**Tests.** `ANodeThatWasDeclaredLostFollowsALeaderThatReplacementsElected`, `CheckpointsKeepTheVotersOfARecoveryElection` and `test_return_after_declare_lost.py`.
