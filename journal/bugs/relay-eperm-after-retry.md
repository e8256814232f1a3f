# A relay answered EPERM for an applied write

Found by a model testing the clients.

**Symptom.** A write was applied, its reply was lost, and a forced attach followed. The guest got EPERM, which promises that nothing changed.

**Cause.** The reconnecting client returned the refusal of its retry.

**Fix.** The refusal of a modification's retry becomes EIO: after a lost connection, and after ENOSPC if the request has several parts.

**Still open.** C6 promises a closed connection instead. QEMU would then resend the write as a new request, and get EPERM for it, or
wait for a revoked export until its `reconnect-delay` ends.

**A failed attempt.** With that close, the expected failure passed. But when a handover preceded the retry, `qemu-io` with the printed settings got `EPERM` for a write
that a reader had already seen. The request fails either way, and only `EIO` is true of a write that may have been applied, or that the fence has interrupted.

**Tests.** `DelayedWriteFixture.RelayReportsEioForAnAppliedWriteWhoseRetryIsRefused`. `ReconnectingClientTest.RetriesARefusalUnlessTheExportIsRevoked`
expected the wrong answer, and now checks both.
