# A guest that was stopped in its handshake resent a write as a new one

- **Found by:** a model testing the order of relayed first writes.
- **Symptom:** After a relay restart, a destination was stopped for 3 s before it read the reply to `GO`. Its resent write replaced the source's later one.
- **Cause:** A write counted as resent only for 2 s after the handshake.
- **Fix:** The 2 s start at the connection's first request. The first version counted only reads and writes, so a destination that had reconnected for block status got `EPERM`, as another model showed (`test_destination_writes_long_after_its_reconnection`). A client that reconnects without a request, unlike QEMU 7.2, can therefore get `EPERM` for a much later first write.
- **Test:** `test_resent_write_of_a_guest_that_was_paused_in_its_handshake`.
