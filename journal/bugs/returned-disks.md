# A halted fork overwrote the current disks when they returned

**Found by** a model testing commits on real processes, and by the simulation's seeds 912000566, 912002203 and 912018561 of release 0.4.0.

**Symptom.** Three of 7 metadata nodes missed the last write before a power loss, and the other four started on old disks. The shard
halted, as it must. When the four current disks returned, the write was truncated. If they had stored its commit index, the group
halted with a conflict after every restart instead.

**Cause.** A leader commits its first entry and its timeline before it asks a witness, also on the three disks that were never
exchanged. These then had the highest term, and won the next election. The rollback mark that protects a returning disk is not durable.

The seeds add a second cause. There a node keeps its substitute, whose copy holds a proposal that the real history has dropped. The
fork commits that proposal, and then counts it as confirmed. So `force-quorum` saw two confirmed histories, and refused to choose. In seed
912018561 the fork's confirmed index was 383 and its commit index 385: only its first entry and its timeline followed.

**Fix.** Both rules are in `raft/hosted_group_divergence.cc`, and use the existing replica reports.

| Rule | Without it | Macro in `returned_disks.pml` |
|---|---|---|
| A replica whose last term has no confirmed command loads the report of each sender of a vote, a vote request or a first append. It empties its log if the sender contradicts it, and Raft would not overwrite it. | The fork wins. | `NO_ABANDONMENT` |
| That needs a quorum with one contradicting entry. Without old disks, no quorum contradicts a committed entry. | One stale proposal empties all other replicas. | `NO_QUORUM_PROOF` |
| The quorum must hold each command that the replica may have acknowledged. Unapplied commands count too. | A fork on a quorum of substitutes empties a current disk. | `NO_CONFIRMATION_CHECK` |
| A restarted replica ignores an unconfirmed leader that would overwrite such a command, if that leader has a quorum without it. | Disks that return in stages are overwritten one by one. | `NO_IGNORED_LEADER` |

From format version 5 on, a timeline records the commit index with which its leader was elected. The commands between that index and the
timeline yield to a quorum that has been confirmed in a later term. Raft would have overwritten them too, had the fork never run.

**Options.**

| Option | Verdict |
|---|---|
| Ask the witnesses before the first entry | Not built. The position, the list of storage nodes and the report of a halt all come from applied state, and the cluster group must commit to register the witnesses. It does not help the seeds, nor disks that 0.4.0 has written. |
| Rank logs by their last confirmed command in a recovery election | Not built. It changes every restart, and forgets committed configurations. |
| Ignore every unconfirmed leader | A stale replica that the leader needs after `declare-lost` would block the confirmation for good. |
| Ignore it only if a quorum holds its entry | The model refuted it: the returning disk may replace one of that quorum. Voters that merely lag now count too. |

The model for this fix had 3 replicas, 3 terms and 3 entries, in 3.6 million states. With 4 entries it passed in 21 million. It had no
ordinary elections and no changes of members.

**Cost.** After a restart under load, or during an unconfirmed history, a replica needs one more round trip before it answers a new leader or
candidate. An emptied replica loads a checkpoint.

**Limits.**

- If a current disk is lost, fewer than a quorum return. The group then stays halted until `force-quorum`, but keeps the write.
- A fork that has replayed the lost commit from the witnesses is confirmed, and its disks are the current ones from then on.
- A leader that could commit only with a returned replica overwrote its last commands, with [vacancies](staged-return-with-vacancy.md) or
  [silent voters](staged-return-with-silent-voter.md). Both were fixed later.
- A node of release 0.4.0 follows neither rule, and a shard needs format version 2.

**Tests.** `ReturnedDisksTest` and `LastWriteTest`. `CurrentDisksMayReturnOneAtATime` now expects service from the fourth returned
disk on. `ForkDoesNotReplaceTheLastEntryOfAnIdleGroup` and `HaltedReplicaOfAFormerMemberBlocksNoGroupAfterARecovery` need a lasting
conflict, so they now return fewer disks than a quorum.
