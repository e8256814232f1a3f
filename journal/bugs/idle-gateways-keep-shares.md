# Idle gateways keep their space shares

**Found by** a model, in the design of [the shares](../space-shares.md).

**Symptom.** One writer among 20 gateways got a sixteenth of what the cluster may write.

**Fix.** Heartbeats carry each gateway's write rate, and return the total. A gateway gets half of its part of the total, if that exceeds an equal share.
So the sum of the shares grows by at most a half. The part uses the lower of its last two rates, because gateways that start together report one after
another. It expires after two heartbeat intervals. An older leader would register the gateway again for each new rate, so the field needs format 5.

**Test.** `ManyGatewaysTest.LoneWriterUsesTheSharesOfIdleGateways`: 48 MB in 12 s, instead of 19 MB.

**Open.** The first two heartbeats of a burst still have the equal share. The late `ENOSPC` was not attempted.

A new cluster's first burst gets `ENOSPC` because the first views lack most gateways (`OverloadOfANewClusterCausesNoEnospc`). Simulated runs of that test's load:

| Gateway count in the first seconds | Runs with `ENOSPC` |
|---|---|
| From the first view | 8 of 10 |
| The same, with the load 3 s later | 0 of 5 |
| Fixed at the true 20 | 0 of 5 |
| At least 5, the fewest that have shares | 5 of 5 |

So a cautious initial count does not help, and only the true one does. Loading a view at each opening of a volume would supply it, but makes every opening
a request to the cluster group. That was not built.
