# A closed reader kept its registration in two cases

**Found by** a model that tested the fix in [closed-reader.md](closed-reader.md).

**Symptom.** A process reads through a writable relay, closes the socket without `DISC`, and keeps running. It becomes the owner when the guest stops,
and the writes of the guest's next start wait.

| Case | Cause |
|---|---|
| It calls `shutdown(SHUT_WR)`, and closes after the relay's end of file. | `has_peer_closed` is false for a half-close, so `was_disconnected_by_relay` is set. |
| It closes while no gateway answers, and the relay restarts before one does. | `withdraw_unless_fenced` exists only in memory, and the constructor of `RelayServer` does not start it again. |

**Fix.** The end of the guest's output counts as its close. The file of guests records who ended a connection, and a starting relay repeats each pending withdrawal.

**Tests.** `test_guest_restarts_after_a_half_close`, `test_guest_restarts_after_a_close_in_an_outage_and_a_relay_restart`.
