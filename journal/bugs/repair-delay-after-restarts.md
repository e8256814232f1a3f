# No repair started while all of a shard's replicas restarted in turn

**Found by** a model testing the repair delay across leaders.

**Symptom.** With one of three metadata nodes restarting every 4 s, a dead storage node was not repaired in 75 s.

**Cause.** The time at which a node went down is only in each process's memory.

**Fix.** For a node that is down in the first view of a process, the delay has elapsed. At worst, that rebuilds the fragments of a
node that was about to return. Logging the time in the cluster group would avoid this, but needs a new record and comparable clocks.

**Test.** `RepairDelayTest.RepairStartsWhileAllMetadataNodesRestartInTurn`.
