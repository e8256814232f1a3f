# Disks with a queue of a second do not recover

**Found by** a model, in the simulator. It was not tried on real processes. It is partly fixed.

**Symptom.** All disks share a device of 100 MiB/s. Scans and a restore start at once with 48 MiB in flight, beside small writes. Requests then take 20 to
30 s, and clients get a tenth of the bandwidth, until the load ends.

**Probable cause.** A hedge, and every read of a late or suspect node, reads 8 times its length. That takes the queue beyond the reads' timeout of 5 s, and
the nodes still execute the reads that have timed out.

**Attempt.** The budget counted hedges, so its burst of 256 could read 2 GiB. It now counts their length
(`LargeReadHedgingTest`). That did not end this case.

**Fix.** `RowReader` hedges no read while over 3 nodes of its stripe are late, because the reconstruction would need one of them. On a device of 50 MiB/s, the transfers
got 89 instead of 32 MiB in the second and third simulated second. From the fifth on, both builds got 31 to 43 MiB/s. Both had the [shared verification](verification-storm.md).

**What remains.** Small writes have a p99 of 2 to 5 s there, also after 30 s, because the transfers keep the device's queue. Nodes still execute expired reads.

**Tests.** `RowReadHedgingTest.ReconstructsOnlyIfEightNodesAreTimely` had 52 requests instead of 8 without the fix. `NeighboursTest.DeviceWithAQueueOfASecondRecovers` is an expected failure.
