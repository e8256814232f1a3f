# A shard without a quorum stopped the writes of other shards

- **Found by:** two models, testing the gateway and recorded histories.
- **Symptom:** Writes to a healthy shard stopped once the write buffer was full.
- **Cause:** Destages that waited for the shard held all of the thread's share of running destages.
- **Fix:** Only destages whose session has a read lease count, and a session without one runs a single destage.
  Forbidding those would stop the writes of a gateway whose renewals are merely too slow for a lease.
- **Test:** `DestageProgressTest.ShardWithoutQuorumDoesNotStopTheWritesOfAnother`, which fails without the fix.
