# A relay in another PID namespace recorded no guest

**Closed** by the [ownership lock](../relay-restarts.md): see `test_relay_in_another_pid_namespace_distinguishes_its_guests`.
The rest describes release 0.3.0.

- **Found by:** a model testing the clients.
- **Symptom:** After a restart of that relay, a resent first write replaced a later one, and a displaced guest wrote again.
- **Cause:** `SO_PEERCRED` gives no process identifier, and the record omitted such guests.
- **Fix:** The unknown processes of an export name share one entry, with their connections that have no accepted claim. A writer therefore
  reconnects as before, and a waiting destination counts as idle while it holds its socket.
- **Tests:** `test_unidentified_guests.py -k container`.
- **Cost:** A destination that is also in [another network namespace](migrated-guest-refused.md) gets `EPERM` after a relay restart. So can a
  writer that shares its export name with a guest without an accepted claim.
- **Open:** Of two guests with the same settings, the displaced one can write again (`known_issues/test_restarted_relays.py`). Their reconnections
  are equal, so the relay could only refuse both. The relay also cannot see that such a guest is stopped, or which URI a libvirt guest had.
