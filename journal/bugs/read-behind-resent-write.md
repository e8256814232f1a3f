# A read hangs behind a resent write (open without a relay)

- **Found by:** a model testing the clients.
- **Symptom:** With 10 storage hosts, a write of 18 MiB waits, and reads succeed. After one reset of the relay's connection, they hang.
- **Cause:** The closed connection's write keeps its memory. With the resent copy, the volume reaches its limit of 32 MiB, so the gateway
  stops reading the connection.
- **Fix:** A relay whose probe stays unanswered for 1 s, although heartbeats arrive, repeats its reads on a second connection. Using that
  connection always would double a gateway's connections. For other clients, the gateway could abandon a closed connection's writes that it
  has not sent for commit. A higher limit would only take more resets. See also [the same hang with many volumes](read-behind-stalled-write.md).
- **A failed attempt:** With the limit applied only to a connection's own writes, the direct client's read passed. But each reconnection then took more of
  the memory that all volumes share, and `ReconnectionsAddNoMemoryToStalledWrites` failed. Abandoning the closed connection's writes has not been tried.
- **Test:** `test_read_continues_behind_a_resent_write`, and `ReadPassesAWriteForWhichTheGatewayHasNoMemory`. Without a relay,
  `test_direct_read_continues_behind_a_resent_write` is expected to fail.
