# A restarted relay hung a revoked guest, or denied its applied write

**Found by** models that tested relay restarts.

| Symptom | Cause | Fix |
|---|---|---|
| The relay was killed with a write in flight, the write was applied, and the client was revoked. The next relay answered `EPERM`, which promises that nothing changed. | A separate device served revoked guests, and lacked the rule for replayed writes. | That device is gone. A revoked guest takes the normal path, where a refused replay gets `EIO`. |
| After a detach and a kill of both relay processes, QEMU's requests waited for up to a day. | The relay refused each reconnection, which QEMU retries for its `reconnect-delay`. | It accepts the reconnection of a guest that it has disconnected itself, with the recorded size, and fails each request. |

A new guest, and an additional connection such as that of `guest resize`, are still refused.

**Tests.** `test_applied_write_gets_no_eperm_after_a_restart_of_its_relay`, `test_detached_guest_gets_errors_after_a_kill_of_both_relay_processes`.
