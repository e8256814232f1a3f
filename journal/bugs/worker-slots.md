# A shard without a quorum stopped the jobs of other shards

**Found by** a model testing the gateway, by reading, and reproduced by another on release 0.2.0.

**Symptom.** One shard lost its quorum during a repair. No chunk of a working shard was repaired afterwards.

**Cause.** All shards share a worker's slots, and a job kept its slot while it waited for its shard without a deadline.

**Fix.** A worker cancels a shard's jobs after 10 s in which no poll was answered and no job ended. A flattening also
depends on the shards and nodes of its ancestors, so its reads time out after 30 s, and flattenings get at most half of
the slots. A request to retain sources times out after 30 s too. The read windows of repair and compaction are held only by calls with timeouts.

**Tests.** `JobPollerTest.ReleasesTheSlotsOfAShardThatDoesNotAnswer` and `FlattenJobTest.FailsIfTheShardOfTheParentHasNoLeader` failed without the fix.

**Cost.** An outage of over 10 s discards the unpublished work of the shard's jobs. A worker runs 4 flattenings at once, instead of 8.
