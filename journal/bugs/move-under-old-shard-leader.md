# A move during a rolling upgrade blamed shards that were healthy

**Found by** a model testing the fixes for release 0.5.0, on real processes.

**Symptom.** In a cluster over a third full, a move timed out with "shards 1, 2 do not answer" while a node of release 0.4.0 led them.

**Cause.** That release lacks the query for the space of moves, and its refusal counted as no answer.

**Fix.** The message names the release and the remedy. The move still waits, because its space is unknown.

**Test.** `test_move_during_upgrade.py`.
