# A migration failed if the shard's leader froze at the switchover

Found by a model testing the clients. [The ownership lock](../ownership.md) has replaced this fix and its tests.

**Symptom.** The holder and the shard's leader froze right after the source's last write. The destination's first write got `EPERM`.

**Cause.** The next leader learned of that commit only after its election, and dated it then, which is after the destination's write.

**Fix.** A replica dates a commit by its arrival in the log. The write has reached its gateway before that, so it is still an upper bound.

**Tests.** `RelayClaimTest.MigrationSurvivesTheLossOfTheGatewayAndTheShardLeaderAtTheSwitchover`, and `WriteBeforeTheLossOfTheShardLeaderRefusesTheClaim` for the opposite order.
