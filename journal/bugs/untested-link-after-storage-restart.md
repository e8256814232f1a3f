# The guards trust the links to a storage node that has just started

**Found by** a model that tested [the fix for a gateway's start](storage-restart-hides-cut-link.md). It is open.

**Symptom.** With 15 hosts in 5 racks, `cluster restart` restarted a rack, which returned behind a firewall rule that blocked the gateway.
The next rack got its permit, and a write stalled for over 15 s. With 12 hosts, `safe-to-stop` approved another host for 13 s after such
a return, and for 18 s after a node behind a known cut had started on a blank disk.

**Cause.** `StorageLinkMonitor` reports a link as untested only if its node was in the gateway's first round. A node that returns or joins later counts as
reachable until its turn has come and it has failed its pings for 10 s.

**Attempt.** `StorageLinkMonitor` also listed a node as untested once it was down or new in the view, or once the connection of a ping of the last 25 s had closed, which
reveals a restart within the node timeout. The leader reported the links as untested for 2.5 s after a node's registration, because a gateway's report lags by a view and a heartbeat.
That passed the test, with and without an outage in the view, and the tests of the guards. It was dropped, because it changed the schedules of two simulated tests, which then failed:

| Test | Cause |
|---|---|
| `TheFenceOfAFailedRecoveryDoesNotSupersedeItsRepetition` | [A race of the recovery](fence-supersedes-repetition.md), which must be fixed first. With varied delays, 6 of 78 schedules failed with the attempt, and 2 of 77 without it. |
| `OverloadOfANewClusterCausesNoEnospc` | This expected failure passed. With and without the attempt, only 3 of 4 schedules give `ENOSPC`, so it needs several. |

**Test.** `known_issues/test_links_after_restart.py`.
