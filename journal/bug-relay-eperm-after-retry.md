# A relay answered EPERM for an applied write

Found by a model testing the clients.

**Symptom.** A write was applied, its reply was lost, and a forced attach followed. The guest got EPERM, which promises that nothing changed.

**Cause.** The reconnecting client returned the refusal of its retry.

**Fix.** The refusal of any retry of a modification becomes EIO, after a lost connection and after ENOSPC. It costs nothing.

**Tests.** `DelayedWriteFixture.RelayReportsEioForAnAppliedWriteWhoseRetryIsRefused`. `ReconnectingClientTest.RetriesARefusalUnlessTheExportIsRevoked`
expected the wrong answer, and now checks both.
