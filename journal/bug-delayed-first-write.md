# A delayed first write took the volume

Found by a model testing the clients.

**Symptom.** A migration's destination sent its first write through a paused group member. Its host was powered off, and
the source continued and wrote the block. When the member resumed, the dead host's write replaced it, and fenced the source.

**Cause.** A first write of any age made its connection the writer. At the gateway, that history has the same bytes as a
successful migration: the destination connects, the source writes, and the destination's write arrives.

**Fix.** The gateway needs evidence from the client.

| Client | Evidence |
|---|---|
| A relay | It holds the write back, and sends a claim with its age. See [bug-claim-overtakes-later-write.md](bug-claim-overtakes-later-write.md). |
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

**What remains.** NBD requests have no timestamp, and a server cannot make a client answer. So these pairs of histories are the same
bytes at the gateway:

| Must be refused | Must succeed | Choice |
|---|---|---|
| A direct destination resends its first write after the source was resumed. | It sends that write for the first time, after a gateway restart. | Accept. Refusing would fail every direct migration that overlaps a restart. |
| A load balancer delivers the write of a dead destination. | It delivers that of a live one, which cannot reconnect. | Close the connection in a group. Outside a group, a proxy hides the dead client. |
**Tests.** `DelayedWriteTest`, `DelayedWriteFixture`, `test_later_writer_displaces_a_guest_that_connected_after_it`.
