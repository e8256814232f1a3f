# A relay's abandoned connection overwrote a shared volume

Found by a model testing the clients.

**Symptom.** The member that forwarded a guest of a `--shared` attachment was paused. The relay resent a write through another member, and
the guest then overwrote that block. When the member resumed, the block returned to the earlier write. The guest had lost no connection.

**Cause.** All connections of a shared attachment may write, and the relay's reset does not recall what a proxy has received.

**Fix.** Before its first request on a connection, the relay sends `FENCE_PREDECESSOR` with the identifier of its last one. The holder refuses that
connection's later writes, and orders its started ones first. An identifier includes the holder's epoch, and an earlier holder is fenced anyway.

**Rejected.** Refusing relays for shared attachments would stop guests that run today. A guest's process cannot identify the predecessor,
because it may have several connections.

**Cost.** One round trip for each connection. After a reconnection, new writes wait for those in progress.

**What remains.** A relay or a holder of release 0.2.0 keeps its behaviour. A guest that reconnects after a relay restart has lost its own connection.

A resent write could also [apply twice](shared-write-applied-twice.md).

**Tests.** `GroupFailoverTest.ResumedForwarderDoesNotRepeatAWriteToASharedVolume`, `test_resumed_forwarder_does_not_repeat_a_write_to_a_shared_volume`.
