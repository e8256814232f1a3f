# A replacement waits until all dead members are replaced

Found by a model testing the recovery commands.

**Symptom.** After `force-quorum` with 4 dead nodes, the first three `metadata replace --wait` timed out. The fourth completed all of them.

**Cause.** The dead members are learners of the new generation. The leader removed the replaced one and promoted the new node, but the
command waited for the convergence of the whole layout, which needs every learner's promotion.

**Fix.** `--wait` also returns when the leader reports exactly the layout's members, and every remaining learner is down and was in the
layout before the command. It still waits for a new node that has failed. The rules for membership changes are the same.

**Second symptom.** The replacement of a *surviving* node waited until the dead ones were replaced. `advance_membership` removed no voter while any
learner could not be promoted, because the leader did not know which learner replaces a voter.

**Fix.** A learner that is added while no voter has to leave is marked in the configuration, and no removal waits for it. The dead members of a recovery
are such learners. Every other learner must vote first, so a change never lowers the number of voters. A leader of release 0.4.0 ignores the mark, and waits as before.

**A regression of that fix.** A model testing it found that commands failed once all survivors were replaced, although these still ran. The layout lists a removed node as leaving
until it converges, so the node counted as a member, and gave no hint of a leader that it no longer heard. A leaving node now gives that hint, and gets the leader's announcements
once it is removed. It keeps its replicas until the layout converges. `AVoterThatHasLeftRedirectsNewClients` shows it.

**Rejected.** Removing one voter after each promotion needs no mark. But a dead member that returns would then count as the successor, and the old node
would leave before its own successor has caught up.

**Tests.** `test_dead_nodes_are_replaced_one_at_a_time_after_a_forced_quorum` and `ReplacementAfterRecoveryTest`. `AVoterLeavesBesideADeadMember` fails without the second fix.
