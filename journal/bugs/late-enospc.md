# Large writes to many volumes got ENOSPC late

**Found by** a model testing [the fix for the garbage of retries](retry-garbage.md).

**Symptom.** On a full cluster of 14 disks of 96 MiB, one 1 MiB write to each of 200 volumes of one gateway thread got `ENOSPC` after 23 to 46 s.
With 4 volumes it took 10 s, as it did with 200 before that fix. No data was wrong.

**Cause.** Since 85278b6a, retries queued in `SpaceThrottle` behind the paced first attempts, which take 230 ms for each MiB. The timeout is checked only
after a failed attempt. The first timeout then did not end the pacing of the writes that were already queued.

**Fix.** A retry passes the first waiter while that waits for its pacing. After a timeout, the queued writes choose their pacing again, and the period in
which writes fail at their first rejection lasts until each of them has had an attempt.

Putting retries at the head of the queue was rejected on paper. In an outage, overwrites are retried without end, and would starve all first attempts.

**Test.** `test_late_enospc.py`. A simulated cluster of 16 MiB disks did not show the bug.
