# A repair put two fragments on one host

Found by seeds 5205739, 5206851, 5305686, 5312706 and 7003196 of release 0.2.0's simulation. In each, a repaired
chunk kept a fragment on a replaced disk, and got another one on that disk's successor. The replaced disk was
down, and `status` counted its fragment as unavailable.

**Cause.** After a recovery of the metadata, a new disk does not get the HostId of its host. A replaced disk that
is down had no host domain of its own, and the choice of a replacement ignored the domains of inactive nodes.

**Fix.** Such a disk has the domain of its successor on the same host, and the choice uses it.

**Test.** `ForgottenDisksTest.RepairCountsAReplacedDiskAndItsSuccessorAsOneHost`, which fails without the fix.

**Cost.** None.
