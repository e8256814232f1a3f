# Disks with a queue of a second do not recover

**Found by** a model, in the simulator. It was not tried on real processes. It is open.

**Symptom.** All disks share a device of 100 MiB/s. Scans and a restore start at once with 48 MiB in flight, beside small writes. Requests then take 20 to
30 s, and clients get a tenth of the bandwidth, until the load ends.

**Probable cause.** A hedge, and every read of a late or suspect node, reads 8 times its length. That takes the queue beyond the reads' timeout of 5 s, and
the nodes still execute the reads that have timed out.

**Attempt.** The budget counted hedges, so its burst of 256 could read 2 GiB. It now counts their length
(`LargeReadHedgingTest`). That did not end this case. Untried: avoiding no node while all are equally late, and dropping expired reads in the nodes.

**Test.** `NeighboursTest.DeviceWithAQueueOfASecondRecovers`.
