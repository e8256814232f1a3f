# Three old disks halted a grown group

**Found by** a model testing the metadata service.

**Symptom.** After `rebalance --replicas 7`, the first three nodes returned on copies from the time of 3 replicas. All
groups halted with a conflict.

**Cause.** The copies were all members of their configuration, so they won a recovery election. They cannot know better.

**Fix.** A replica loads the report of an unknown member before it answers its request. If both have committed different
entries, the other has the newer layout, and it holds this replica's last confirmed entry, this replica empties its log.
It keeps its id, so that a recovery election needs no `declare-lost`, and it ignores members with the
old layout. At first it forgot that at a restart, and then spread the fork's halt to the intact majority, as a model testing
the core showed. The hard state now has `min_target_version`. A change of members also starts a timeline, because the witnesses would confirm the fork of an idle shard.

An unconfirmed history also forgets no term. A fork used to overwrite a current disk unseen after 256 elections.

**Cost.** One round trip for the first request of an unknown leader.

**Tests.** `test_abandoned_forks.py`, `GrownGroupTest`, `GrowthAdvancesThePositionOfAnIdleShard`,
`UnconfirmedForkDetectsItsConflictAfterAnyNumberOfTerms`.

**Limit.** A fork that old witnesses have confirmed forgot its conflict after 256 terms, [until format version 5](forgotten-terms.md).

## A second halt

`test_group_continues_while_two_old_disks_keep_their_fork` halted in 1 of 11 runs. `PartitionedForkTest` changes the
links and restarts nodes at random, and halted in 6 of 32 seeds. Vacancies, the first suspect, are not needed for it.

**Cause.** Only unknown senders were checked, but the three old disks know each other. Node 0 reaches both histories. With 8
copies of the test on an overloaded machine, 3 halted, in two ways:

| Runs | Log |
|---|---|
| 2 | Node 0 caught up with the shard without abandoning a fork, so it had no `min_target_version`. The fork's next leader then sent it an append. |
| 1 | Node 0 abandoned its fork, restarted, and won an election of the real group. Its append reached node 1, which kept the fork. |

Both need an election at that moment, which an idle machine rarely has. `FormerMemberOfAForkLeadsTheGroupWithoutHaltingIt` forces the second.

**Fix.** The check depends on the layout version instead of the sender's identity, and works in both directions: the
newer side ignores the older one. It is remembered by term and boot nonce, because both histories can have a leader of
one term. A vote request with the same version replaces the check, so a failover takes no extra round trip.

## A rollback mark that outlived the fork

Seed 6 of `PartitionedForkTest` then failed without a conflict. The real cluster group won a recovery election while the
shard's fork reported a rollback, and marked itself as rolled back too, because groups share disks. Two members
restarted and ignored the marked ones, so the group lost its leader. Only a leader clears the mark, so it stayed after the fork was gone.

| Option | Verdict |
|---|---|
| Do not mark a group for the fork of an older layout | The view that tells the layout may come from the cluster group's own fork. |
| Poll the other group, and clear the mark | One more timer. Two marked groups without a leader would wait for each other. |
| Derive the mark only from the other replicas of the process | A group on other nodes would lose its protection. |
| The mark names the group that caused it. A process that holds a log of that group follows its own replica. | Chosen. |

**Limit.** A node that holds no replica of the forked group keeps the mark until its group has a leader, or it restarts. `status` names such nodes.
