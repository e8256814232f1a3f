# Repair never starts while a storage node and the cluster group's preferred leader keep restarting

**Open.** **Found by** a model, with seed 21009935 of the simulation at db9b884c.

**Symptom.** For 120 s, 7 chunks stayed degraded beside a storage node in a restart loop. Metadata node 0 was in a restart loop too.

**Cause.** The cluster group returns to its preferred leader every 31 s, and loses it at once. Flap damping counts outages only in the leader's memory, so each new leader
reported the storage node as up for 2 s, until its third outage. That restarts the repair delay, which is 30 s. A chunk that lacks two fragments waits only 7.5 s.

**Not tried.** Each of these changes the timing of ordinary restarts:

- A new leader damps each node that it inherits as down. That delays the return of a node that has failed only once.
- A shard keeps a node's down time across a short return. A node that restarts twice would then be rebuilt without the delay.
- The leadership returns only to a replica that has not restarted during `leader_return_delay`. The leader only samples whether it is reachable.

**Test.** `KnownIssueTest.RepairStartsWhileAStorageNodeAndThePreferredLeaderKeepRestarting`, an expected failure. It also shows that repair starts once the leader stays.
