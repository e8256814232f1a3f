# A killed guest's write displaced its replacement

Found by a model testing the fixes for delayed writes.

**Symptom.** After a gateway had paused for 3.5 s, the replacement of a killed guest got `EPERM` permanently.

**Cause.** The gateway read the dead guest's last write when it resumed, and took it for later than the replacement's
first write.

**Fix.** When the writer's connection closes, only its acknowledged writes count against a claim. Those now also count
after a change of the writer.

That failed for a queue of writes, which the gateway answered before it read the end of the stream. While another client is connected, a
write after 0.5 s without one now waits until the writer's host has acknowledged a byte. That costs a round trip, or a delayed ACK.

**What remains.** A proxy acknowledges that byte for a dead guest. The replacement then has to start again.

**Tests.** `test_write_of_a_killed_guest_does_not_displace_its_replacement`,
`test_queued_writes_of_a_killed_guest_do_not_displace_its_replacement`.
