# One stopped disk of 66 gave overwrites ENOSPC

**Found by** a model testing the limits.

**Symptom.** On 11 hosts of 6 disks at 86% full, overwrites failed about a minute after a disk had stopped, although `safe-to-stop` had said that they would wait.

**Cause.** An outage was 2% of the nodes. This disk was 1.5% of them, but a sixth of what stripes can use. So repair filled its host, and overwrites were not paced.

**Fix.** An outage is 2% of that capacity. No overwrite then failed in 100 s, and the longest took 5 s.

**Tests.** `AbsentNodesTest.FractionIsTheLostCapacityOfStripes` and `test_overwrites_wait_without_one_disk_of_eleven_hosts`.
