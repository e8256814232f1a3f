# Restart rules

The grace period of rules 3 and 4 lost data. [raft-recovery-election.md](raft-recovery-election.md) replaces it.

## Problem

Raft assumes that a disk never forgets. Ours may be emptied or replaced by an older copy, and the
node then starts with the same command and configuration. It cannot tell an old disk from a current
one, nor a lost disk from a new cluster.

## Rules

1. **Every boot draws a nonce and starts as recovering.** A recovering replica stores entries and
   answers vote requests, but ordinary quorums do not count it, and it answers no client.
2. **Admission.** A leader that sees a new nonce forgets what that member acknowledged, and appends
   an entry. Once the replica holds that entry and a quorum has committed it without the replica,
   the leader sends the nonce back, and recovery ends. The entry itself is an empty one: its
   position proves that it is newer than the boot, and that still works after a checkpoint.
3. **Recovery election.** Without a majority of admitted replicas, a candidate needs a majority, and
   also the vote of every other member, learners included. Excepted are members that cannot be
   candidates themselves, and members that stay silent for the grace period (5 s). The winner counts
   its voters at once. With r votes out of n voters this tolerates r - (n / 2 + 1) old disks.
4. **The grace period starts when a majority is answering**, not at boot. Otherwise a node that
   booted early would decide the moment a bare majority was up.
5. **An empty replica draws a new id.** A leader that finds another id at a member's address swaps
   the member for a learner, and promotes it after it has caught up.
6. **A group forms by a recovery election on empty logs**, in which every initial member must vote.
   Any member that holds an entry refuses, by the ordinary log comparison. A node that has
   discarded a damaged log refuses too, for the cluster group.
7. **No entry commits before the leader's last configuration does.** Every voter that a commit
   counts then knows that it is a voter, so it can be a candidate and rule 3 waits for it.
8. **A replica that is no voter in its own log compares a candidate only with its last configuration
   and its committed entries.** By rule 7, no commit depends on it holding the entries after them.

Two details close races with delayed messages. A vote is recorded for the candidate's nonce, not its
id, so a leader that has forgotten its term cannot win that term again. A leader accepts a new nonce
only from a reply that repeats the nonce it knows, so a late reply cannot bring an old boot back.

## Options that were rejected

| Option | Why not |
|---|---|
| Trust the disk, as plain Raft does | One old disk elects a stale leader: `-DCOUNT_RECOVERING_VOTES` in the model. |
| Recover as soon as a majority answers | Loses a commit with one old disk: `-DRECOVER_WITH_MAJORITY`. |
| Always wait for all members | One dead machine would block recovery from a power loss for ever. |
| A bootstrap flag in the configuration | An emptied node restarts with the same flag. |

## Checks

`tests/model/raft_restart.pml` covers 3 replicas, 3 terms, 3 entries and 2 restarts: 1.3 million
states in 7 s. With 3 restarts it passed too, with 3.0 million states in 37 s. Each of its four
macros that disables a rule gives a counterexample. It has no membership changes and no grace
period, and its elections are atomic; the random schedules cover those.

The random schedules (`CALDERA_RAFT_SEEDS=0:100000`) found two errors in the first version of rule 3:

- **Any refusal blocked recovery.** A new replica can hold the newest log before it is a voter. It
  then refused every candidate and could not be one. This stopped about 1 seed in 1,000.
- **Only voters were asked.** With voters A and B and learner C, A promoted C and committed with it.
  A came back with an old disk, and B, which had not seen the promotion, won with A's vote: committed
  entries were lost. A run of 20,000 seeds had passed before a change in timing exposed it, so the
  search is thin here. Both cases are now scripted in `restart_test.cc`.

A review found the need for rule 7. With 6 voters and a promotion in flight, the new voter completed
a quorum of 4 for an earlier entry, without holding its promotion. It could not be a candidate, so
recovery ignored its refusal, and 3 old disks lost that entry although all 7 answered. This case is
scripted too. The random schedules count a replaced disk as a fault until its promotion commits,
and had not reached it.

Seed 6461 then showed the need for rule 8. Voter A alone held the promotion of learner D. The next
leader, B, replicated to D only and was lost. A needed D's vote, D refused it for its older term, and
A refused C for its shorter log, so no election could ever end.

Counting a recovering replica's acknowledgements is caught by the model and by two scripted tests,
but not by 1,000 random seeds.

## Limits

- A member that holds the only current log and is cut off for the whole grace period, while an old
  disk takes part in the recovery, loses its entries. This is where safety depends on a clock.
- A removed member keeps its configuration until its node sees the new layout and discards it. See
  [metadata-layouts.md](metadata-layouts.md).
- If a majority of the voters lose their disks, the group stays unavailable. There is no command to
  force it.
- A new group waits until all of its initial members are running. If all of them are emptied, they
  form it again, empty.
