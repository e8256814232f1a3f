# A gateway with a stopped clock served stale reads

**Found by** a model reading the guarantees, and reproduced in a simulated cluster.

**Symptom.** A gateway was paused with its clock, as in a virtual machine. Another one took the volume over and wrote. The
first then answered a new read from its old map.

**Cause.** Its read lease had not expired by its own clock. No local check can tell this from a run without a pause.

**Fix.** After a read has arrived, the gateway asks the shard for its session's revoked leases, behind a read barrier. Block
status and `QUERY_VERSION` do the same. Snapshots never change, and omit this.

**A failed attempt.** The first fix loaded the map's header for each connection, before it fetched any data, and ended the
lease on any error. The median read of the main job rose from 0.9 to 6.1 ms.

| Cause of the delay | Remedy |
|---|---|
| The fetch followed the confirmation. | They run concurrently, and the reply waits for both. |
| After a commit, a barrier waited up to 4 ms for the next one. | A confirmation's barrier starts at once. |
| A follower answered a barrier only after its pending disk writes. | It answers at once, unless its disk has hung for 100 ms. |
| Each connection sent its own requests. | A session has one in flight, for all of its volumes. |

**Rejected.** A lease of the shard's leader would save the followers' messages, but fails if that process is paused with its clock too.
A check by the storage nodes misses cached blocks and holes, and a takeover would have to reach all of them.

**What no design can save.** To the resumed gateway, a run with a takeover and one without are the same until it receives the
answer to a message that it sent after the read's arrival. The answer must come from nodes that every takeover needs, and
any 3 of the 7 replicas may be down. So each read takes a round trip to a quorum, also a cached one, and waits for a change of leader.

**Tests.** `StoppedClockTest`, `EpochConfirmationTest`, `ReadLatencyTest` and `RaftReplication.ReadRoundWaitsOnlyForAHungDisk`.

**Cost.** A read takes the longer of its fetch and that round trip. Each session with reads keeps one request and one round
of Raft messages in flight. The load on the shards at scale was not measured. The gateway now
[asks the quorum directly](../read-confirmation.md).
