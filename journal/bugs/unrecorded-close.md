# A relay's guest waits after a close that the gateway has not recorded

**Found by** a model that tested the fixes for [a direct owner's URI](guest-with-uri-of-direct-owner.md) and for
[a contested lock](contested-lock-after-restart.md). Those fixes cause these hangs. They stay, because without them a duplicate writes.

In each case, the only running guest's first write waits. `volume handover` to its client completes that write.

| Case | Trigger | Cause | Live instance with the same state |
|---|---|---|---|
| 1 | A guest of a 0.3.0 relay stops while its gateway is down, and starts again after `relay restart`. | That relay identifies no guest, so the owner is instance 0. No gateway saw its close, so `may_reuse_uri` is false. | A direct owner that has not yet reconnected |
| 2 | A direct owner dies while its gateway is down. The handover to its client precedes the start of a relay's guest with its URI. | `Ownership::hand_over` designates nothing if the client is already the owner. | The same |
| 3 | A forwarded direct waiter closes without `DISC`, and the owner migrates before its next write. | `VolumeDevice::record_hangup` ignores the close of a forwarded connection, so the waiter never enters `closed_writers_`, and the lock stays contested. | A direct waiter whose forwarder restarts |

**Fix.** Open.

1. Not attempted. The stored owner does not show that it had a relay, and a new relay has no record of a guest that stopped before its start.
2. An attempt set `is_owner_designated` in a handover to the client of a direct owner. The hang ended, but after the same handover
   a duplicate wrote while a live owner had not yet reconnected. It was reverted. A fix needs the operator to state that the owner is dead.
3. Not attempted. A fix needs the forwarder to tell the holder that the client closed the connection, which changes the protocol.

**Tests.** `known_issues/test_unseen_close.py`, which also asserts that the handover completes each write. Case 1 did not hang in 1 of 7 runs, for an unknown reason, so its mark is not strict.
`test_handover_to_the_owner_does_not_pass_the_lock_to_a_later_guest` fails with the attempt.
