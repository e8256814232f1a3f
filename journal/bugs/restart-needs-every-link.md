# One slow disk, cut link or leader change blocked a restart

**Found by** two models testing commits and earlier finds on real processes.

A recovery election needs the answer of every member, or three old disks could fork the log. No fix changes that rule.

| Symptom | Cause | Fix | Test of `MetadataRestartTest` |
|---|---|---|---|
| No leader while one metadata disk took 2 s for a write. | A round ended after at most 3.6 s, and each new term queued another write. | From the fifth term without a winner, the limit doubles, up to 38 s. | `ARecoveryElectionWaitsForOneSlowDisk` |
| No leader while the longest log could not reach one member. | It blocked all other candidates, and could not win itself. | A candidate that a quorum has granted its vote directly also asks the silent members through one of those voters. Votes and reports return the same way. | `TheLongestLogWinsWithoutALinkToOneMember` |
| No shard served while one leader reached fewer than 8 witnesses. | Only a confirmed leader gave up its leadership, and all groups wait for each confirmation. | After 3 s it transfers to a member that reaches a quorum of witnesses. | `ALeaderThatReachesTooFewWitnessesForAConfirmationIsReplaced` |
| A power loss 30 s after the death of a node needed `declare-lost`. | Each leader counted the 20 s from 0. | The leader reports each silence to its followers every second, and its successor continues from that. | `ALeaderChangeDoesNotDelayAVacancy` |
| A node returned on its disk from before a blank one, and the groups waited for `declare-lost`. | That disk has the id of an earlier member. | It answers like an old disk, without a vote, if its log makes it a voter beside the candidate. That is the rule of `declare-lost`, which `raft_restart.pml` covers: each such node is one of the three old disks. | `ADiskFromBeforeABlankOneAnswersAsAnOldDisk` |

**Rejected.** Forwarding every vote would elect leaders that reach no quorum. A pre-vote cannot replace the vote of a slow disk: it raises
no term, so that member could still accept another leader's entries.

**Cost.** After eight terms without a winner, the next round can start up to 58 s later. A successor gives a silent member 2 s to answer
before it vacates it, so a leader change can still add that much to the 20 s.

**Limit.** A disk that takes over about 20 s for a write still blocks the election. Nodes of release 0.4.0 forward nothing.
