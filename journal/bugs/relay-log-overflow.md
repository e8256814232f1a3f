# A client that reads its replies late aborts its relay, and each later one

Found by a model testing the clients.

**Symptom.** A client sends a read of a few MiB, and then 512 MiB of writes before it receives any reply. The relay aborts with
`input.size() + max_size <= kAreaSize`. `relay hold` keeps the connection, so each restarted relay aborts again while the client is
connected, and all guests of that relay wait. QEMU, libnbd and the kernel receive while they send, and were not seen to cause it.

**Cause.** `LoggedStream::send_output` marks requests as answered only when the previous batch of replies has been sent. Finished writes
therefore stay in the `ConnectionLog`, while `nbd::Transmission` has released their memory and accepts more.

**Fix.** See [relay-input-limits.md](relay-input-limits.md).

**Test.** `test_relay_log_overflow.py`.
