# Restarting without absent members

## Problem

A [recovery election](raft-recovery-election.md) waits for every member, because any of them may hold the only current log. So
a power loss in which one metadata machine died stopped every guest until an operator ran `declare-lost`. With current disks, 4 of 7
replicas hold every committed entry. What they lack is a proof that their disks are current.

## Design

| Rule | Without it | Macro in `witnessed_restart.pml` |
|---|---|---|
| A candidate with a quorum skips the absent members only if its log includes the position of each storage node that answers. | One old disk loses a write. | `NO_POSITION_CHECK` |
| It compares positions, which name a timeline. It derives them for the unapplied end of its log too, because the stored commit index lags. | The uncommitted entry of an earlier leader passes for the acknowledged one. | `COMPARES_INDEXES` |
| It asks every storage node, and all but 3 hosts must answer. A change is acknowledged by at least 4 hosts. | It misses the substitutes of the fixed witnesses. | `NO_OVERLAP` |
| A change that fewer than 4 hosts have stored is acknowledged only once every replica has it. | See below. | `NO_FULL_REPLICATION` |
| The proof holds only for the boots that had answered before it. | A voter acknowledges an entry after the proof, and votes from an old disk. | `NO_BOOT_BINDING` |
| Within 1 s, a leader follows each entry that is no command with one that is, which the witnesses store. | A restart drops a vacancy or an admission, and the absent members halt the group when they return. | Not modelled |

The winner is that of an ordinary recovery election: it draws a random term, confirms its history, and
[replays the last commits](parallel-witnesses.md). The delay of 10 s carries no safety. It lets machines that only boot slowly take part.

A storage node stores a position before it deletes on a verdict. So a history that lacks a compaction passes only if at most 3 hosts have
acted on it, and those are the absent ones.

## What had to be given up

| Run | Events |
|---|---|
| 1 | Replicas A to C and all storage nodes stop. The disk of D is copied. D to G acknowledge a discard. All stop. A to C, the copy and the storage nodes start. |
| 2 | Everything stops at the time of the copy. A to D and the storage nodes start. |

Every running node has the same disk in both runs. Run 2 must serve, so run 1 loses the discard, with one old disk. No rule at the
restart separates them. Either the fault model counts a partitioned node as a lost disk, or run 1 does not acknowledge. The second costs only
time, and only while fewer than 4 storage hosts run, when hardly a block is readable, and a metadata node is down too. Commands then name both
causes. Registrations, heartbeats and recoveries do not wait, and `metadata replace` takes effect, so that state has an exit.

## Options

These were reasoned, and not built.

| Option | Verdict |
|---|---|
| Elect first, and let the existing confirmation halt the group | The fork has then committed entries. Where the group used to wait and recover, it would need an operator. |
| Ask 8 of the 11 fixed witnesses, and require 4 of them for each change | It would restart a large cluster without a whole rack. But the fixed witnesses ignore racks: with 4 racks, about 0.1% of the groups have 8 in a given one, whose outage would stop their writes. |
| Witness every entry before Raft commits it | Exact, but a third durable round for destaging and sessions, and no commit without storage nodes. |
| Let a returning member discard a conflicting end of its log | It cannot tell that end from one that a worse rollback has lost. It halts the group, and nothing is deleted. |

## Cases that wait

- More than 3 storage hosts are silent. They may be the only ones that stored a change. In a large cluster, that is one dead rack, or 4 hosts with a
  failed disk that has not been drained yet.
- The format version is below 4: a leader of 0.3.0 acknowledges run 1.
- The group has never served, or its recovery is unfinished. It has published no position.
- Fewer than 4 voters answer, because the others were vacated. [The fixed quorum](fixed-quorum.md) has the reason.

## Checks

The model has 3 replicas, 3 witnesses, 3 terms, 2 entries and 2 restarts, in 8.8 million states. One disk may be old, with lost votes, and the skipped
replica may go on as a leader. A blank disk is one that never answers. It has no membership changes and no old storage disks.
`WitnessedRestartTest` and `RestartUnderLoadTest` script the cases. The simulation's fault is `power_loss_with_absent_replicas`.
On real processes, a cluster without 3 of its 7 metadata nodes, which included the leaders, served reads 12.2 s after its start.

The simulation found one defect. A gateway that had kept running named a commit which only the witnesses held, and the shard halted before it had
replayed that commit. The shard now replays first, and then evaluates the versions that gateways have named meanwhile.

## Limits

If the absent members and the old disks together are at most 3, the restart is as safe as `declare-lost` within its condition, whatever the storage nodes
hold. These limits need more:

- An entry that was committed, but neither acknowledged to a client nor witnessed, can be dropped. An absent member that returns with it halts the group.
- A paused leader can acknowledge an entry that was in flight during the proof. It needs witnesses for that, which then halt its successor.
- Storage hosts on old disks hide a change if they and the absent hosts are all that stored it: normally 8, and at least 4.
- The cluster group asks the storage nodes that it knows. A change can pass unnoticed if only hosts that joined in the lost period stored it.

Four replaced members that were never told of their removal are a quorum of their old configuration. The witnesses stop them, unless all
four replacements happened while no storage node ran.

## The order of the groups

With the earlier replay, four tests of an isolated forced quorum failed: a shard served, and its witnesses superseded the forced generation, 0.1 s
before the cluster group's did. A shard now waits while the cluster group waits for the other groups. That removes the poll interval from the
race. It is no proof that the groups decide alike, which remains [an open lead](open-leads.md).
