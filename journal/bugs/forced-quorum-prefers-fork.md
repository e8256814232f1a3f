# `force-quorum` dropped the last write although a running replica had it

**Found by** seed 66 on an unmerged branch, and by a model that scripted its schedule. The seed's scenario passed with 200 other fault schedules.

**Symptom.** Four of 7 metadata nodes held the last write before a power loss, and started on old disks. Fewer than four of their current disks returned.

| Disks | Result |
|---|---|
| 1 to 3 current ones | `force-quorum` continued from the fork, and the write was lost. |
| 3 current ones, 3 of the fork and a blank one | `status` kept asking for `declare-lost`, which timed out. That was the seed's symptom. |

In a grid of 48 schedules, 14 lost the write and 6 waited. All 20 had the power loss 20 ms after the write. With 500 ms, none failed.

**Cause.** The current disks had the write, but not its commit index. The replicas [ignore such a fork](returned-disks.md), because they count their unapplied
commands. The reports had only the applied state, so the commands saw no conflict, and took the fork's higher term for the newer log. With three disks on each
side, the fork won every election, and could commit nothing.

**Fix.** A report has the last index that may have been acknowledged, with the unapplied commands. A replica counts as a fork on old disks if it has served nothing
since it contradicts such a command, and a holder of that command is [among its voters](return-after-declare-lost.md). A recovery prefers the other replicas, and the
diagnosis of a group without a leader reports a conflict. The rules among the replicas are unchanged.

With one or two vacated members, `force-quorum` then timed out after 30 s in 6 of 48 further schedules. The failed elections had raised the source's backoff, up to 58 s, and its new
generation waited for that timer. A new generation now ends the backoff.

**Rejected.** Without the voter's proof, an old leader's dropped proposal would outrank its successor's log after an ordinary election.

**Forks of 0.4.0.** That release lists no voters, so its forks were still preferred. Only a recovery election skips many terms, by a random number of up to 65,536. An election without
a list that skips over 64 now counts as a fork, which misses 1 in 1,000. If it was no fork, a forced quorum applies a proposal whose outcome was unknown, and loses nothing that a running
replica has served. The test removes the lists from the reports of this release. A model then made the real 0.4.0 and 0.3.0 elect such forks: the recovery kept the last write in 4 of 4 runs, and lost it in 4 of 4 without the fix.

**Tests.** `SurvivesAForcedQuorumIfOneCurrentDiskReturns`, `SurvivesThreeCurrentDisksBesideABlankOne`, `ARecoveryPrefersTheLastWriteToAForkWithoutAVoterList` and `AForcedQuorumDoesNotWaitForTheBackoffOfFailedElections`.
