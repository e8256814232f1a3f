# Handshakes for a shard without volumes never ended

Found by a model testing the clients.

**Symptom.** A client without a secret used up a gateway's descriptors, until its restart.

**Cause.** Such a shard asks its caller to retry, because its disks may be missing. Nothing watched the client or a deadline meanwhile.

**Fix.** The wait for an export ends after 5 minutes, or when the client has left. The latter applies only after a second, so that a client may
send all its requests and shut down its output. A volume's first open ends with the last handshake that waits for it.

**Cost.** A direct client that connects during an outage of over 5 minutes must connect again.

**Tests.** `test_handshake_for_an_empty_shard_ends_with_its_client`, `HandshakeTest.OpensOfAnEmptyShardEnd`.
