# A recovery election without a clock

## Problem

Release 0.1.0 ended a recovery election once the missing members had been silent for 5 s. With three
replicas partitioned, one on an old disk and the other three paused, it elected a stale leader.
`test_metadata_recovery.py` runs that on real processes, and reads stale data from 0.1.0. Scripted
schedules on the old code showed the same for a pause of the candidates, and for three disks that were
mounted late. The random schedules had missed it by construction: a run had either old disks or a
grace period that expired. With both, and with pauses, seed 1249 lost a committed entry.

## Rules

1. **Every member must answer with its own replica id**, learners included. `Election` has no clock.
2. **A leader vacates a member** after 20 s of unanswered heartbeats, or when another replica answers
   at its address. The member stays in the configuration as a replacement with id 0. The existing code
   then takes back whichever replica answers, and 0.1.0 reads the entry with the same meaning.
3. **A vacancy counts only once a later configuration follows it**, which proves that it committed. The
   leader repeats the configuration if no other change is due. A removal that lowers the copy count
   (8 members to 7) needs no proof, because every old quorum contains a new one. That also keeps logs
   of 0.1.0, which never repeated a configuration, from waiting for a replaced node.
4. **A commit needs a majority of all seven members as copies**, besides a majority of the voters.
5. **A voter is vacated only when the other voters' quorum holds the commit index.** A replica that holds
   its own vacancy cannot stand, so only the entries that it knows to be committed block a candidate.
6. **Committed entries are compared by term**, by the follower in each append, and by the leader when it
   first hears a boot. A conflict halts the group. Version 2 stores the commit index in each record,
   so a restart detects the conflict again, and the halt itself needs no durable flag or command.
7. **A recovery election raises the term by a random number** up to 65,536. Old copies of all disks
   would otherwise elect the same term as the current disks did, and rule 6 would see no difference.
8. **A damaged disk is read-only and answers candidates.** It is skipped only if more than a majority
   has voted, so that one old disk among the voters still loses nothing.

## Options that were rejected

These were reasoned, not measured, except where a macro of the model is named.

| Option | Why not |
|---|---|
| Let a blank disk answer for its member | It may be a disk that is mounted late: `-DTRUST_BLANK_DISK`. |
| Skip a voter as soon as the candidate's log removes it | The removal may be uncommitted: `-DSKIP_UNCONFIRMED_VACANCY`. |
| Shrink the quorum with the voters | 5 voters would tolerate 2 more stops instead of 1, but acknowledge on 3 disks, which three machine failures destroy. |
| Keep the quorum at 4 voters | With three vacancies and one more death, the returning three could never be promoted. Under rule 4 their copies count. |
| Vacate at most one voter | Two long-dead nodes would make every power loss manual. |
| Change the layout in the cluster group | Each shard would depend on the cluster group, with new durable state. |
| A delay of minutes | Rule 4 leaves one cost of an early vacancy: the node votes only after its promotion. Each second of delay is one in which a power loss needs an operator. |
| Store the halt | Putting the right disks back would then not suffice. |

## Checks and wrong guesses

- The model has three replicas, one of which moves through the vacancy cycle, and an operator who
  declares the damaged replica lost: 4.7 million states in 32 s. Each of its 8 macros gives a counterexample.
  It has no damaged disks and no rule 4, which makes no difference for three replicas.
- I assumed that the stored commit index made rule 5 unnecessary. Writing the model showed that a
  re-elected leader may not know that index: `-DVACATE_LAST_COPY`.
- Random seed 10345 vacated a voter while duplicated replies of a destroyed one kept the leader in
  office, which left no electable majority. A vacancy for silence now waits for a new read round.
- `ElectionEndsOnSlowDisks` had relied on the grace period unnoticed. It killed the first leader before a
  follower had heard of its admission. For one round trip after a recovery, the leader's death thus
  counts as part of the power loss. Health now waits for the follower's own report.

## Limits

[The independent check](independent-check-metadata.md) has since narrowed the first three.

- A leader compares terms only back to the checkpoint that it started from. A replica whose conflicting
  entries all lie before that, in a lower term, receives a checkpoint and is overwritten.
- At format version 1 a restarted replica knows only its checkpoint to be committed.
- A vacancy is filled by a majority of the remaining voters, which is 3 of 4 or 5. If exactly those three
  return to copies from that time, and the other voters never caught up, they elect a leader without the
  returned members. That takes four faults, and rule 6 halts the group when those members answer.
- Each new leader counted the 20 s again, [until release 0.5.0](bugs/restart-needs-every-link.md).
