# Concurrent drains each passed the guard

Found by a model testing the operator's tools. With 12 usable hosts, several parallel `node drain` commands
were accepted, and all writes stalled.

**Cause.** The client checked liveness and space, and the request did not say which states it had assumed.

**Fix.** Drain and maintenance requests carry `AssumedNodes`. The leader checks them one at a time, and from
format version 3 the state machine does. After a conflict the client repeats its checks, so parallel
commands that are safe together all succeed.

**Test.** `NodeGuardsTest.ConcurrentCommandsUseExactlyTheSpareHosts`, at both format versions. A first version
with real processes missed the race on 0.2.0.

**Cost.** Parallel commands take effect about a second apart. A client or leader of 0.2.0 is not checked.
