# Forked metadata histories

## Problem

The injector avoided the schedules that only a forced quorum ends: a lost disk during a vacancy or among
substitutes, commits on substitutes of a majority, and more than three storage substitutes beside metadata
substitutes. They were listed as wrong faults. A last round now injects them, and follows `status`.

The first two defects below have unit tests that fail without their fixes. With both fixes disabled, 48 of
120 seeds failed. That overstates the old code: it refused a forced quorum while a conflict was reported,
and this build did not. The counted runs had only the new round, and a vacancy timeout of 2 s.

## Defects

| Symptom | Cause | Fix |
|---|---|---|
| `force-quorum` replaced all intact disks with the one that had run among substitutes. | A fork can have the highest term. The check for several histories needed a conflict, which only an elected leader detects. | Each replica reports its terms and its last confirmed entry. The source must hold the confirmed entries of all others. |
| A fork truncated the last write of an idle group. | Only the next entry stored its commit index. | A record without entries, after 100 ms without a write. |
| A fork's checkpoint replaced the intact logs at the third restart (1 of 300). | A checkpoint of a group that had applied nothing yet dropped the commit index. | Checkpoints store it. |
| `status` alternated between `declare-lost` and a restart for ever (4 of 120). | The conflict appeared only after the declaration, and the restart cleared it. | The diagnosis compares the committed entries itself. |
| A guest's export was refused (1 of 120). | Four blank storage disks confirmed a cluster on blank metadata disks. | A shard that never had a volume makes the gateway wait. |
| An empty storage disk stayed foreign (the same seed). | It had joined that cluster, and the real one knew its UUID. | It joins again. |

## Options for choosing a history

| Option | Verdict |
|---|---|
| The longest log | A fork of an idle group grows with each election. |
| Ask the witnesses | Without a cluster group, the client does not know their addresses. |
| Always ask the operator | Indexes and terms do not tell a person which log is right. |
| Refuse to form a cluster on blank disks | A new cluster looks the same, so it would need a new mandatory command. |
| The last entry before `needs_confirmation` became true, in a state that has had a volume | Chosen. A fork serves nothing, so it has no such entry of its own. |

## The oracle

A forced quorum revokes attachments and may undo operations in flight, which the workload's model cannot
express. So the round has its own guest, whose content is always a prefix of one sequence, and the other
volumes stay detached and must not change. After each write the guest records the leader's commit index and
term. A forced quorum may give up a write only if no replica held that entry or a later one. Reads of that
volume may then give EIO.

## Limits

- A fork could still truncate an entry that committed within about 200 ms before all nodes stopped, until
  [release 0.5.0](bugs/returned-disks.md).
- If 8 witnesses are as old as the metadata, the fork is confirmed, and serves until a newer one answers.
- A cluster on blank metadata disks with 4 blank storage disks says that a volume does not exist.
- Seed 4018573 was not replayed. Its symptom is that of a disk that is lost during a vacancy.
