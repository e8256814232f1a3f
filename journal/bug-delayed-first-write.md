# A delayed first write took the volume

Found by a model testing the clients.

**Symptom.** A migration's destination sent its first write through a paused group member. Its host was powered off, and
the source continued and wrote the block. When the member resumed, the dead host's write replaced it, and fenced the source.

**Cause.** A first write of any age made its connection the writer. At the gateway, that history has the same bytes as a
successful migration: the destination connects, the source writes, and the destination's write arrives.

**Fix.** The gateway needs evidence from the client.

| Client | Evidence |
|---|---|
| A relay | It holds the write back, and sends a claim with its age. The connection's age bounds the claim's time in transit. A claim older than 2 s is refused if another connection has written meanwhile. |
| Another client of a single gateway | Its host must acknowledge the first byte of the reply. |
| Another client of a group | A load balancer or a member would acknowledge that byte. So a connection older than 2 s is closed, and a live client resends. |

The last two apply only if another connection has written since this one opened. The 2 s let a client displace a writer
that never pauses. The previous writer's requests now wait during a claim, so none is acknowledged after these checks.

A relay reconnects before it claims from another local guest, so the later writer of two guests on one relay now also wins if it connected first.

**Rejected.** Closing every such connection would fail each migration of a client that does not reconnect.

**A failed attempt.** The first version compared the age exactly. The simulator's clock drift of 1% then refused a valid
migration after an outage of a minute. The gateway now discounts the age by 10%.

**Cost.** A guest's first write takes one more handshake. A direct client's takes a delayed TCP acknowledgement, about 40 ms.
A direct destination in a gateway group must be able to reconnect.

**What remains.** A destination that is still running can displace a resumed source, because its write is then still in flight:
a direct client resends it without an age, and a gateway that has reopened the volume since the source's last write does not know
that write's time. Refusing in that case would fail every migration that overlaps a gateway restart. A new attach for the guest that
continues displaces the destination in all cases. A proxy in front of a single gateway hides a dead direct client.

**Tests.** `DelayedWriteTest`, `DelayedWriteFixture`, `test_later_writer_displaces_a_guest_that_connected_after_it`.
