# The simulation rejected a disk that format version 1 had retired

Found by seed 9101484 at commit 8c0a61f: "retired node storage-1 has 1 referenced fragments", after a drain of storage-0.

**Cause.** The check was wrong. At format version 1 a blank disk retires its predecessor at once, as in 0.1.0, and
the repair follows. In that seed the successor was unreachable, so the repair outlasted the unrelated drain.

**Fix.** In a cluster that began at version 1, the check skips the replaced disks of nodes other than the drained one.

**Test.** `Version1DrainTest`, which also shows that a drain waits for such a disk of its own node.
