# The requests of thousands of nodes delayed a leader's heartbeats beyond the election timeout

**Found by** a model, with the reproduction of [the busy leader](busy-leader-counts-as-slow.md), after that fix.

**Symptom.** A leader with a quarter of the CPU speed served 7,200 stub storage nodes. Its followers replaced it within 5 s after 2 of 8 returns of the leadership.

**Cause.** A loop iteration handled every request that had arrived. An overloaded leader therefore had ever longer iterations, and sent one heartbeat in each.

**Fix.** A server handles the control lane as background work, like the bulk lanes. An iteration gives that as much time as its foreground work took, and at least one step.

| Four returns each, one run, on an overloaded machine | Longest iteration in the next 12 s, ms | Further elections |
|---|---|---|
| Before | 482, 764, 731, 1,092 | 1 |
| After | 233, 180, 232, 186 | 0 |

Neither run marked a node down for longer than those 12 s. The two versions did not alternate.

**Cost.** While foreground requests saturate a server, commands and heartbeats share half of its time with the bulk lanes. That was not measured.

**Test.** `ForegroundRequestOvertakesWaitingControlRequests`.

The new order of registrations showed that `StoredCopysetsSurviveRestartsAndLoseOnlyADrainedNode` depended on the nodes' identifiers: a drain changed 5 copysets instead of 4, the fifth
without the drained node. The unit test of `adapt_copysets` allows that one replacement. The test now does too, and also requires exactly that function's result for the drain.
