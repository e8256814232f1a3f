# A quorum that vacancies do not lower

## Problem

In 0.3.0 a commit needed a majority of the voters, and 4 copies on members of any role. With voters A to D and vacant
members E to G, A to C could take E to G back while D was down. If A to C then returned on copies from the time of the
vacancies, A to D won a recovery election and forked the log. Three old disks are within the fault model.

## The conflict

A to D must recover from a power loss without E to G, and then know only their own four disks. Three of those may be
old. So all four must have stored something before the group commits an entry without one of them. No rule among the
replicas gives all of:

1. No fork from three old disks.
2. Automatic recovery from a power loss while three members are long dead.
3. Automatic progress if a voter fails before three vacated members have caught up.

The manual promises the first two. The third has four members out at once, because a member counts as failed until it
has caught up. Without any vacancy, three restarted members and one dead member wait too.

## Options

| Option | Verdict |
|---|---|
| No vacancies | Gives up 2. One dead machine would make every power loss manual. |
| Keep 3, and let the witnesses halt the fork | That was 0.3.0. It needed an operator after three old disks. |
| Keep 3, and let the fork abandon itself | The safety of Raft would rest on storage nodes after any 20 s outage. Not built. |
| The quorum stays 4 voters | Chosen. It gives up 3: `status` prints `declare-lost`, now also for one failed voter. |

The separate copy count, the consent of a member majority and the count of writable members are gone: the quorum implies them.

## What it costs

With 7 replicas and `v` vacancies, the group stops when `4 - v` further voters fail, as before. The difference is how it
continues if those voters stay down and the vacated members return instead:

| Vacancies | Voters that then fail | 0.3.0 | Now |
|---|---|---|---|
| 3 | 1 | Continued by itself | Waits for that voter, or for `declare-lost` |
| 2 | 2 | Continued by itself | Waits for those voters, or for `declare-lost` |
| 3 | 2 or 3 | Waited | The same |
| 2 | 3 | Waited | The same |
| 0 or 1 | Any | | The same |

In both changed rows, four members were out at once. A group of 5 changes likewise with 2 vacancies and 1 failed voter.
A group of 3 does not change. A commit still needs 4 copies, so its latency is the same.

## What else had to change

- After `declare-lost`, any 4 members that included the leader could commit. One declared voter and one old disk would
  then fork the log. Every voter that was not declared lost must now store each entry: `-DREPLACE_ANY_VOTER`.
- A declared voter that returns is required again. The model refuted a version without this, after 12 million states.
- A damaged disk was skipped if more than a quorum had voted. With two vacancies that would never hold, so the rule now
  counts the voters that are missing.

## Checks

`raft_vacancies.pml` has 5 replicas, 2 old or declared disks, 3 terms and 2 entries. With 3 entries the search did not
finish in 500 s. The first version took 284 s for 7.8 million states. It now takes 22 s of CPU time for 4.1 million, with
the same bounds: it stores one order of two symmetric replicas, generates only enabled steps, and checks all elections of
the last term in one step. `-DSHRINK_QUORUM` is the rule of 0.3.0, and `-DREPLACE_WITHOUT_DECLARATION` is property 3. Both give
counterexamples. `ThreeOldDisksFromATimeOfVacanciesCauseNoFork` runs 7 replicas, and fails with the old rule. The
simulation has the fault `old_metadata_disks_from_vacancy`.

## A second attempt: a mark on the storage nodes

Three members are cut off for 25 s, the partition heals, and two voters die. Each row is one run on real processes.

| From the healing to the deaths | 0.3.0 | 0.5.0 |
|---|---|---|
| 0 s | Waits | Waits, and the printed `declare-lost` restores the groups |
| 1 s | Serves | Serves |
| 3 s | Not run | Serves |

So this case is no regression. The replicas alone cannot solve it, but the storage nodes could tell the two runs of [the conflict](#the-conflict) apart. Before a majority of the
members continues without 4 voters, it would store a mark on them. A recovery election would read the mark first, and then wait for the vacated members too.
The commit "Model a mark on the storage nodes that voids the vacancies" has the model.

| Version | Result |
|---|---|
| Only the surviving voters must not have restarted | Two leaders in one term. Two such elections can share nothing but vacated members on old disks. |
| No participant may have restarted | A lost entry. A vacated member grants a recovery's vote although it holds newer entries. |
| After the mark, any newer log also blocks a recovery | Passes, in 5.5 million states. |
| The same, but a recovery can miss the mark | Two leaders in one term. |

The design was rejected for two reasons:

- It helps only after a partition. A member that was down has restarted, and cannot take part.
- No recovery may miss the mark. Today it serves with 8 storage hosts, and in a large cluster all 8 may be on old disks within the fault model, which allows 3 in each
  stripe. Asking all but 3 hosts instead would stop the recovery after the loss of a rack, the usual cause of three vacancies. Either way narrows a promise.

## Limits

The members that were out could be healthy: [a leader with cut links vacated them](bugs/cut-leader-vacates-members.md).

A leader of 0.3.0 uses its own rule. Copies from a vacancy that such a leader filled can still fork.

No later release can prevent that fork by itself. Let A to D be the voters and E to G vacant. In one run, a power loss follows the copies of A to C, and
E to G never return. In the other, D stops, a leader of 0.3.0 takes E to G back with A to C, and commits. Then all stop, and A to C start on the
copies, beside D. The four running nodes have the same disks in both runs, and property 2 requires the first to elect a leader. Only evidence
from elsewhere separates the runs, and the witnesses provide it: the fork serves nothing, and halts. When the three current disks return, they and
E to G are a quorum, before which D [abandons the fork](bugs/returned-disks.md). That last step was reasoned, and not run with disks of 0.3.0.
`known_issues/test_vacancy_of_old_release.py` shows the halt.
