# A relay's guest waits after a close that the gateway has not recorded

**Found by** a model that tested the fixes for [a direct owner's URI](guest-with-uri-of-direct-owner.md) and for
[a contested lock](contested-lock-after-restart.md). Those fixes cause these hangs. They stay, because without them a duplicate writes.

In each case, the only running guest's first write waits. `volume handover` to its client completes that write.

| Case | Trigger | Cause | Live instance with the same state |
|---|---|---|---|
| 1 | A guest of a 0.3.0 relay stops while its gateway is down, and starts again after `relay restart`. | That relay identifies no guest, so the owner is instance 0. No gateway saw its close, so `may_reuse_uri` is false. | A direct owner that has not yet reconnected |
| 2 | A direct owner dies while its gateway is down. The handover to its client precedes the start of a relay's guest with its URI. | `Ownership::hand_over` designates nothing if the client is already the owner. | The same |
| 3 | A forwarded direct waiter closes without `DISC`, and the owner migrates before its next write. | `VolumeDevice::record_hangup` ignored the close of a forwarded connection, so the waiter never entered `closed_writers_`, and the lock stayed contested. | A direct waiter whose forwarder restarts |

**Fix.** Case 3 is fixed, and the others are open.

1. The stored owner does not show that it had a relay. The old relay's file names its last writer, so the new relay could release instance 0. That was rejected:
   the writer may have exited long ago, and instance 0 may by now be a running guest with the same URI on another host.
2. An attempt set `is_owner_designated` in a handover to the client of a direct owner. The hang ended, but after the same handover
   a duplicate wrote while a live owner had not yet reconnected. It was reverted. The cluster receives the same requests in this case as in
   `test_handover_to_the_owner_does_not_pass_the_lock_to_a_later_guest`, so no rule passes both. A fix needs the operator to state that the owner is dead.
3. The forwarder ends its output only if its client has. Its own exit, and a client's reset or timeout, reset the connection. From format version 5, which excludes
   older forwarders, the holder therefore counts an end of output as the waiter's close. It still does not list a forwarded owner as disconnected.
   `ownership.pml` already has this rule: a gateway may see the close only of a waiter that has exited.

**Limits of case 3.** The lock stays contested if the waiter's host resets the connection, or if its close is behind data that the holder does not read.
A proxy between two gateways may turn a reset into a close. The holder learns of a client's reset up to 200 ms later than before.

With TLS, a model found the lock contested after 3 of 22 exits of a waiter, and after none of 30 without. The holder ends the connection at the forwarder's `close_notify`,
and `Transmission::report_close` asks the socket, which may not have received the FIN yet. No fix was attempted. `known_issues/test_close_of_tls_waiter.py` drops the first FIN.

**The pass of case 1.** It did not hang in 1 of 7 runs. A killed process closes its sockets before it becomes a zombie, and a relay of 0.3.0 removes a guest's record only if that
has exited by the time of its close. The record remained after 17 of 60 kills. The new relay then inherits it, and releases instance 0, as a run with such a record confirmed.
The test now pauses the relay during the kill, and its mark is strict.

**Tests.** `test_guest_waits_until_a_forwarded_waiter_has_closed`, which also stops the forwarder. `known_issues/test_unseen_close.py` shows cases 1 and 2 and the reset, and asserts that the handover completes each write.
