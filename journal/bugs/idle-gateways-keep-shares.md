# Idle gateways keep their space shares

**Found by** a model, in the design of [the shares](../space-shares.md).

**Symptom.** One writer among 20 gateways got a sixteenth of what the cluster may write.

**Fix.** Heartbeats carry each gateway's write rate, and return the total. A gateway gets half of its part of the total, if that exceeds an equal share.
So the sum of the shares grows by at most a half. The part uses the lower of its last two rates, because gateways that start together report one after
another. It expires after two heartbeat intervals. An older leader would register the gateway again for each new rate, so the field needs format 5.

**Test.** `ManyGatewaysTest.LoneWriterUsesTheSharesOfIdleGateways`: 48 MB in 12 s, instead of 19 MB.

**Open.** The first two heartbeats of a burst still have the equal share. The late `ENOSPC` and a new cluster's unlimited first burst were not attempted, and have no test.
