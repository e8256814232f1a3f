# A delayed first write took the volume

Found by a model testing the clients. [The ownership lock](../ownership.md) has replaced this fix and its tests.

**Symptom.** A migration's destination sent its first write through a paused group member. Its host was powered off, and
the source continued and wrote the block. When the member resumed, the dead host's write replaced it, and fenced the source.

**Cause.** A first write of any age made its connection the writer. At the gateway, that history has the same bytes as a
successful migration: the destination connects, the source writes, and the destination's write arrives.

**Fix.** The gateway needs evidence from the client.

| Client | Evidence |
|---|---|
| A relay | It holds the write back, and sends a claim with its age. See [claim-overtakes-later-write.md](claim-overtakes-later-write.md). |
| Another client of a single gateway | Its host must acknowledge the first byte of the reply. |
| Another client of a group | A load balancer or a member would acknowledge that byte. So a connection older than 2 s is closed, and a live client resends. |

The last two apply only if another connection has written since this one opened. The 2 s let a client displace a writer
that never pauses. The previous writer's requests now wait during a claim, so none is acknowledged after these checks.

A relay reconnects before it claims from another local guest, so the later writer of two guests on one relay now also wins if it connected first.

**Rejected.** Closing every such connection would fail each migration of a client that does not reconnect.

**A failed attempt.** The first version compared the age exactly. The simulator's clock drift of 1% then refused a valid
migration after an outage of a minute. The second discounted the age by 10%, and so accepted stale writes.

**Cost.** A guest's first write takes one more handshake. A direct client's takes a delayed TCP acknowledgement, about 40 ms.
A direct destination in a gateway group must be able to reconnect.

A direct client's resent write is refused if an earlier copy reached the holder over 2 s before, and another client has written
since. That client stays refused until the gateway closes the volume.

**What remains: a resend whose first copy reached no gateway.** No server can decide it. Take this history: the destination
connects, the gateway restarts, the source reconnects and writes, and the destination reconnects and writes. Either the destination has
issued that write just now, after the switchover, or before the source's write, on its dead connection. The second case adds only a send
that no process of the cluster receives, and NBD requests have no timestamp. So the cluster's inputs are equal, while [the rules](../../docs/nbd.md#writers) require the first
write to succeed and the second to fail. `known_issues/test_displacement.py` runs both cases.

| Attempt | Why it fails |
|---|---|
| Refuse the first write of a client that has reconnected. | Every direct migration that overlaps a gateway restart fails. |
| Hold that write until the source disconnects. | QEMU's source stays connected after a migration, until it is told to quit. |
| Hold it for some seconds, and refuse it if the source writes. | A resumed source need not write again, and a stopped one is equally silent. |
| Take the source's last flush as the switchover. | A guest flushes too. |

The gateway accepts the write.

**What remains: a destination behind a load balancer.** The balancer delivers the same bytes for a dead destination, whose source has been
resumed, as for a live one. Only a reconnection distinguishes them. So a group fails the first write of a destination that cannot reconnect
(`known_issues/test_refused_writers.py`), and outside a group a proxy hides a dead one.

**Tests.** `DelayedWriteTest`, `DelayedWriteFixture`, `test_later_writer_displaces_a_guest_that_connected_after_it`.
