# A killed guest's write displaced its replacement

Found by a model testing the fixes for delayed writes.

**Symptom.** After a gateway had paused for 3.5 s, the replacement of a killed guest got `EPERM` permanently.

**Cause.** The gateway read the dead guest's last write when it resumed, and took it for later than the replacement's
first write.

**Fix.** When the writer's connection closes, only its acknowledged writes count against a claim. Those now also count
after a change of the writer.

**What remains.** If the dead guest's host has not closed the connection, the gateway replies, and must assume that the
reply arrived. The replacement then has to start again.

**Tests.** `test_write_of_a_killed_guest_does_not_displace_its_replacement`.
