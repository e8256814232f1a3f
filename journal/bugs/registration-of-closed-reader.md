# A closed reader keeps its registration in two cases

**Found by** a model that tested the fix in [closed-reader.md](closed-reader.md).

**Symptom.** A process reads through a writable relay, closes the socket without `DISC`, and keeps running. It becomes the owner when the guest stops,
and the writes of the guest's next start wait.

| Case | Cause |
|---|---|
| It calls `shutdown(SHUT_WR)`, and closes after the relay's end of file. | `has_peer_closed` is false for a half-close, so `was_disconnected_by_relay` is set. |
| It closes while no gateway answers, and the relay restarts before one does. | `withdraw_unless_fenced` exists only in memory, and the constructor of `RelayServer` does not start it again. |

**Status.** Open. The test is `known_issues/test_registration_of_closed_reader.py`.
