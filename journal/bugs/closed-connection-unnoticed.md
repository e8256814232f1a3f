# A relay resent the writes of a killed guest

Found by a model checking client histories.

**Symptom.** A guest with 32 MiB of pending writes was killed during a partition. Its relay later resent them, over the data of a successor
with the same URI. A gateway kept the descriptors of closed connections during a write outage, and their reads kept using a rate limit.

**Cause.** Only the request parser noticed the end of a stream, and it was waiting for memory or for the limit.

**Fix.** While the parser waits, the server polls the socket's state every 200 ms. TCP does not tell a closed socket from one that has only
ended its output after `DISC`, and must be answered. So the server sends the first byte of its next reply, which a closed socket answers with a reset.
That reply is structured if the client negotiated such replies, because a read's must be.

**Limit.** TCP reports no close while the receive buffer is full. That does not affect a relay's Unix socket.

**Tests.** `test_closed_connections.py`.
