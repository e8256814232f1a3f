# The cluster group's former members redirected the recovered cluster

**Found by** a model testing the recovery commands on real processes.

**Symptom.** After a restore on other nodes, the old nodes started again. Repair and `volume create` stopped, and `status` wrongly said
that data may be lost, even after the old nodes had stopped.

**Cause.** The old leader announced itself to the real members. They loaded its view, which replaced the real addresses.

**Fix.**

| Action of the old leader | Now |
|---|---|
| Announcement | Names its generation. A node that knows a later one ignores it if the sender is unconfirmed, and a member also if the recovery has finished. |
| Views, heartbeats, registrations | A halted leader whose process has a view of a later generation redirects them to that generation. |
| Reconciliation | Changes no shard before the history is confirmed. |
| Operations, schedules, retirements, reconciliation | Are cancelled when the leader halts. |
| None, after a pause | The leader of any group queries its witnesses when the view shows a later generation, and so halts. |

A halted leader still announces itself, because `status` and `force-quorum` must find it after a plain rollback. Clients still accept a view
of an earlier generation, because that generation may have superseded an unfinished recovery.

**Tests.** `FormerMembersTest`. The third and fourth rows have no test of their own.

**Cost.** Two fields in the announcement, which earlier releases ignore.

**What remains.** A leader that was paused or unreachable, which the manual forbids, can continue an operation or a schedule in the
seconds until it halts. Nobody has reproduced that.
