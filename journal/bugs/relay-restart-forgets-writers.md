# A restarted relay accepted a displaced guest

Found by a model testing other testers' leads.

**Symptom.** Of two QEMU processes on one relay, the displaced one overwrote the other's data after the relay was killed and started.

**Cause.** Both use one URI, so only the relay tells them apart, and it did so in memory and by connection.

**Fix.** The relay stores its writer and its displaced guests in `NAME.writers`, before it sends a new writer's first write. A guest is a
URI and a process: the socket's peer, with its start time and the boot's identifier. The file is not synchronized, because those
processes end with the host.

**Cost.** While the file cannot be written, a guest that displaces a running one waits. A guest outside the relay's PID namespace has no
identity, and is ordered only in memory.

**Test.** `test_displaced_guests_stay_displaced_across_relay_restarts`.
