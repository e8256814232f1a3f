# The guards trusted the links to a storage node that had just started

**Found by** a model that tested [the fix for a gateway's start](storage-restart-hides-cut-link.md).

**Symptom.** With 15 hosts in 5 racks, `cluster restart` restarted a rack, which returned behind a firewall rule that blocked the gateway.
The next rack got its permit, and a write stalled for over 15 s. With 12 hosts, `safe-to-stop` approved another host for 13 s after such
a return, and for 18 s after a node behind a known cut had started on a blank disk.

**Cause.** `StorageLinkMonitor` reported a link as untested only if its node was in the gateway's first round. A node that returned or joined later counted as
reachable until its turn had come and it had failed its pings for 10 s.

**Fix.** A link is also untested once its node is down or new in the view, or once the connection of a ping of the last 25 s has closed, which reveals a restart
within the node timeout. The gateway then pings the node as soon as it is up. Its report lags by a view and a heartbeat, so the leader itself reports the links as untested
for 2.5 s after a node's registration, and longer in a large cluster. The guards wait that long after each start of a storage node. The fix needs format 5.

It changed the schedules of two simulated tests, which then failed:

| Test | Cause |
|---|---|
| `TheFenceOfAFailedRecoveryDoesNotSupersedeItsRepetition` | [A race of the recovery](fence-supersedes-repetition.md), which is fixed. The test is unchanged. |
| `OverloadOfANewClusterCausesNoEnospc` | This expected failure passed. With and without the fix, only 3 of 4 schedules give `ENOSPC`. It now tries the original one and up to four others. |

**Limit.** With over 100 storage nodes, a round of pings takes over 25 s. A restart that the view never shows as an outage may then leave no evidence, and the link is tested in its turn.

**Test.** `test_stop_waits_for_the_link_to_a_restarted_node`.
