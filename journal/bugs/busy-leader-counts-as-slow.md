# A busy leader took its own work for a slow network, and gave up its groups

**Found by** a model's run with [7,649 nodes](../scale-of-0.4.0.md#7649-nodes): each return of the cluster group's leadership was followed by another election 2.7 s later.
That run's logs were not kept, so the match with the reproduction rests on the symptom and its timing.

**Reproduction.** Three metadata nodes served 7,200 stub storage nodes, which only register, send heartbeats and answer claims, and 300 clients that load the whole view.
The stubs shared five processes, with TLS connections of their own. A new leader used 0.5 of a core for 3 s, and then 0.27. For a slower processor, a temporary patch
made the restarted node spin after each loop iteration, until that had taken four times its CPU time. Other programs overloaded the machine.

**Symptom.** 14 of 14 returns were undone after 1.3 to 3.7 s, with `raft_node_speed_changed: is_slow=true cpu_wait_percent=0`. The next return followed 30 s later, without end.
Without the patch, the registration of the stubs moved the leadership three times in 10 s in the same way.

**Cause.** All nodes move to a new leader within 2 s, and saturate it. Each of its pings then waits for up to three loop iterations, so its fastest one took 3 to 300 ms, against 0.1 ms
at its peer. The comparison allowed for the time in which a node waits for a CPU, but not for its own work. The successor got the same work.

**Fix.** A node that computes or waits for a CPU for 70% of a measurement subtracts three of its longest pauses from its round trips. A network that is slower than that still moves the leader.
With the fix, no node declared itself slow in four returns.

**Test.** `LeadershipLeavesABusyNodeOnlyIfItsLinksAreSlow`.
