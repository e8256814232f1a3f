# A replacement waits until all dead members are replaced

Found by a model testing the recovery commands.

**Symptom.** After `force-quorum` with 4 dead nodes, the first three `metadata replace --wait` timed out. The fourth completed all of them.

**Cause.** The dead members are learners of the new generation, and `advance_membership` removes no member while any learner cannot be promoted.

**Open.** No fix was attempted, because it would change the rules for membership changes.

**Tests.** `AReplacementFinishesBesideAnotherDeadMember` is an expected failure.
