# A read hangs behind a resent write (open)

- **Found by:** a model testing the clients.
- **Symptom:** With 10 storage hosts, a write of 18 MiB waits, and reads succeed. After one reset of the relay's connection, they hang.
- **Cause:** The closed connection's write keeps its memory. With the resent copy, the volume reaches its limit of 32 MiB, so the gateway
  stops reading the connection.
- **Fix:** None attempted. The relay could send reads on a second connection, or the gateway could abandon a closed connection's writes that it
  has not sent for commit. A higher limit would only take more resets. See also [the same hang with many volumes](read-behind-stalled-write.md).
- **Test:** `test_read_continues_behind_a_resent_write`, which is expected to fail.
