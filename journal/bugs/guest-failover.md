# Guests hung or failed although a gateway could serve them

Found by a model testing the clients.

| Symptom | Cause | Fix |
|---|---|---|
| No failover from a frozen member that is the first address of a name. | Its kernel accepts each connection. | The relay starts with the next address after silence or a failed handshake. |
| No failover from a holder that is cut from the cluster, or whose credentials are revoked. | It answered the relay's probes. | A member without a read lease answers them with `EAGAIN`, which counts as silence. The first timeout for `GO` is 15 s. |
| A request behind a rate limit never finished. | The gateway reads no probe meanwhile, so the relay reconnected and queued again. | The gateway sends heartbeats. |
| A guest hung after the authority was replaced. | The relay loaded it once for each guest. | It loads it for each connection. |
| `EPERM` at a gateway that had left the group. | A current secret at another gateway counted as revoked. | The leader reports `kNotFound`, and the relay retries. |
| No failover if only the holder's NBD port is unreachable. | The holder renewed its lease. | After 10 s, the forwarding member moves the attachment to itself. |
| A change of limits, a resize above 64 GiB or a metadata pause closed connections. `volume move` had no effect. | A forwarder's poll was an open. A stalled shard counted its own stall against the holder. | The poll is read-only. An open is redirected while the holder resumes, and a takeover waits 0.4 s after a stall. |
| `EIO` instead of `EPERM` after a gateway restart. | A write on a closed connection counted as sent. | The relay reconnects first. |

None of these changes fencing: they only decide when a connection is replaced, and who opens next.

**Rejected.** A member without a lease could close its connections, but a metadata outage would then fail every client that does not
reconnect. A silence timeout without a limit would delay the failover from a real failure. A claim is not moved to a new connection when
its own has failed, because its age refers to the version query on that connection.

**A failed attempt.** At first, any client could make a member replace an unreachable holder. A migration's destination then closed
the connection of its idle source. Now only the writer can, [unless the holder reports that it does not serve one](no-failover-before-first-write.md). Other clients wait until the holder closes the idle volume.

**Cost.** In a metadata outage of over 10 s, the relays of a group reconnect and resend. If two members cannot reach each other and both
have clients of a shared attachment or a snapshot that write less often than every 8 s, it can alternate between them. A relay, a forwarder or a shard leader of
release 0.2.0 keeps its old behaviour.

**Tests.** `GroupFailoverTest`, `test_group_failover.py`, `test_displaced_relay_error.py`.
