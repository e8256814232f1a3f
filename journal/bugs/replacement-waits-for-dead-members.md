# A replacement waits until all dead members are replaced

Found by a model testing the recovery commands.

**Symptom.** After `force-quorum` with 4 dead nodes, the first three `metadata replace --wait` timed out. The fourth completed all of them.

**Cause.** The dead members are learners of the new generation. The leader removed the replaced one and promoted the new node, but the
command waited for the convergence of the whole layout, which needs every learner's promotion.

**Fix.** `--wait` also returns when the leader reports exactly the layout's members, and every remaining learner is down and was in the
layout before the command. It still waits for a new node that has failed. The rules for membership changes are the same.

**Open.** `advance_membership` removes no voter while any learner cannot be promoted, so replacing a *surviving* node waits until the dead ones
are replaced. The leader does not know which learner replaces which voter, and a removal could reduce the number of copies.

**Tests.** `test_dead_nodes_are_replaced_one_at_a_time_after_a_forced_quorum`, `AReplacementFinishesBesideAnotherDeadMember` and
`AReplacementWaitsForItsNewNode`. `AVoterLeavesBesideADeadMember` is an expected failure.
