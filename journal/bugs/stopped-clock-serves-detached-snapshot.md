# A gateway with a stopped clock served a detached snapshot

**Found by** a model that read the guarantees. After its pause, the gateway answered for the rest of its lease of 0.8 s.

**Cause.** Only the reads of volumes were [confirmed](stopped-clock.md).

**Fix.** The reads and the block status of a snapshot are confirmed too.

**Cost.** Such a read takes at least one round trip to the shard's quorum.

**Test.** `StoppedClockTest.AResumedGatewayServesNoDetachedSnapshot`.
