# A gateway with a stopped clock served stale reads

**Found by** a model reading the guarantees, and reproduced in a simulated cluster.

**Symptom.** A gateway was paused with its clock, as in a virtual machine. Another one took the volume over and wrote. The
first then answered a new read from its old map.

**Cause.** Its read lease had not expired by its own clock. No local check can tell this from a run without a pause.

**Fix.** After a read has arrived, the gateway asks the shard for the map's epoch, behind a read barrier. The reads of a
connection share these requests. Snapshots never change, and omit them.

**Test.** `StoppedClockTest.AResumedGatewayServesNoStaleRead`.

**Cost.** Each read of a volume waits for a round trip to the leader and its quorum, and stalls for all of a change of leader.
In single runs of 2 s on a loaded machine, the median of a 4 KiB read rose from 0.3 to 0.95 ms, and reads of a 32 MiB volume
at queue depth 32 fell from 175,000 to 5,000 a second. The load on the shards at scale was not measured.
