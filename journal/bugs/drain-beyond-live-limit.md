# An accepted drain takes the cluster beyond its live limit

Found by a model testing the operator's tools of release 0.4.0, on real processes.

**Symptom.** Thirteen disks of 256 MiB hold 1,700 MiB, and the health is `ok`. The drain of one node is accepted. The health becomes
`unavailable`, and writes to unmapped blocks get `ENOSPC`. Once the node is retired, the drain cannot be cancelled. With 1,550 MiB,
writes continue.

**Cause.** `DrainCheck::check_space` requires only 5% of free space on the remaining nodes. The live limit is lower than that, and counts
only active nodes.

**Fix.** The drain of a running node is refused if it takes the live limit below the live data. That of a node that is down is not, because it only starts a repair.

**Test.** `tests/integration/test_drain_beyond_live_limit.py`.
