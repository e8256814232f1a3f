# A relay's guest cannot read behind 32 MiB of waiting writes

Found by a model testing the clients.

**Symptom.** Two writes of 17 MiB from QEMU wait, for another owner or for an eleventh storage host. Its next read gets no reply.
Behind two writes of 15 MiB, the read succeeds. The manual promises that reads through a relay continue.

**Cause.** The relay serves its guest with `nbd::Transmission`, whose parser stops at `kMaxPendingWriteBytes`. The
[second connection](read-behind-resent-write.md) only helps a read that the relay has parsed.

**Fix.** See [relay-input-limits.md](relay-input-limits.md).

**Test.** `test_relay_read_behind_large_writes.py`.
