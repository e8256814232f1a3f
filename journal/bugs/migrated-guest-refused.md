# The destination of a completed migration gets EPERM

**Closed** by the [ownership lock](../relay-restarts.md): see `test_destination_writes_once_the_source_has_closed`.
The rest describes release 0.3.0.

- **Found by:** a model testing the clients.
- **Symptom:** Its writes fail until a new attach, although the source never writes again. No data is lost.
- **Status:** Open, and no fix was tried. The relay cannot show that the first write followed the source's last, so it is refused.
- **Tests:** `known_issues/test_refused_destinations.py`.

| Trigger | Cause | Possible fix |
|---|---|---|
| The relay is cut from the gateway at the switchover, for over 1,000 times the gap between the two writes. | The margin of 0.1% for clock drift exceeds the gap. | Claims relative to a gateway's timestamp, which changes the protocol. |
| QEMU is in another network namespace, and the relay restarts while it waits. | `sock_diag` does not show its socket, so it never counts as idle. | A query in that namespace, which needs `CAP_SYS_ADMIN`. |
| The relay restarts while the destination waits, and its first request is a write during a cluster restart. | Nobody polls the version, and a restarted leader reports its start as the last write. | A connection to the gateway for each idle guest. |
| The relay is killed in the destination's handshake. | The repeated handshake counts as a reconnection that may resend a write. | Counting 2 s without a request as idle, which would accept the outdated write of a QEMU that stalls for that long. |
