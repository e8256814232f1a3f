# No repair starts while all of a shard's replicas restart in turn

Open. **Found by** a model testing the repair delay across leaders.

**Symptom.** With one of three metadata nodes restarting every 4 s, a dead storage node was not repaired in 75 s.

**Cause.** The time at which a node went down is only in each process's memory.

**Untried fix.** Record it in the cluster group, or let the workers report it.

**Test.** `known_issues/test_repair_delay.py`.
