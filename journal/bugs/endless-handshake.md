# Handshakes for a shard without volumes never ended

Found by a model testing the clients.

**Symptom.** A client without a secret used up a gateway's descriptors, until its restart.

**Cause.** Such a shard asks its caller to retry, because its disks may be missing. Nothing watched the client or a deadline meanwhile.

**Fix.** The wait for an export ends after 5 minutes, or when the client has left. The latter applies only after a second, so that a client may
send all its requests and shut down its output. A volume's first open ends with the last handshake that waits for it.

**A regression.** A direct client that connected during a metadata outage of over 5 minutes had to connect again. The empty shard's answer looks like any
other reason to retry, so the gateway now sends the shard a query each minute, and the timeout advances only once that is answered.

**Tests.** `test_handshake_for_an_empty_shard_ends_with_its_client`, `HandshakeTest.OpensOfAnEmptyShardEnd`, `HandshakeTest.OutlastsAMetadataOutage`.
