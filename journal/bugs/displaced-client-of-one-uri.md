# A displaced client returned by reconnecting

Found by a model reading the manual.

**Symptom.** Of two hosts with one URI, the displaced one wrote again after a gateway restart.

**Cause.** The newest connection of a URI wins.

**Fix.** A relay records its guest as displaced when the gateway answers a write with `EPERM`.

**What remains.**

| Case | Why |
|---|---|
| A direct client, or a guest that has not got `EPERM` yet | Its new connection has the same bytes as the writer's, and a load balancer hides its address. `known_issues/test_displacement.py` runs both cases. |
| A return to release 0.1.0 | That release stores no clients, and lets any of them write. Afterwards nobody knows which one has. |

A loss of metadata is no such case, by reading: a recovery ends the shard's attachments, and a rollback to before a claim also removes the
new writer's commits, which the witnesses detect.

**Test.** `RelayTest.GuestThatSharesItsUriStaysDisplacedAfterAGatewayRestart`.
