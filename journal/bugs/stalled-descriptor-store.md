# A guest hangs after a relay's restart beside a stalled `relay hold`

Found by a model testing the clients.

**Symptom.** `relay restart` runs while `relay hold` is stopped, and exits with 0. If that process continues after more than 30 s, the
guest's requests get no reply and QEMU never reconnects, until the process is killed.

**Cause.** `DescriptorStoreClient` treats a timeout of 10 s as the absence of a store, and starts another on the same path. The first
keeps the guest's socket open for as long as that path exists, and no relay can reach it. If it answers the second or third attempt
instead, the relay discards the received descriptors, which closes the guest's connection.

**Fix.** See [relay-restart-gaps.md](relay-restart-gaps.md).

**Test.** `test_stalled_descriptor_store.py`.
