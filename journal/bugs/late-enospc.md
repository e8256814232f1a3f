# Large writes to many volumes get ENOSPC late (open)

**Found by** a model testing [the fix for the garbage of retries](retry-garbage.md).

**Symptom.** On a full cluster of 14 disks of 96 MiB, one 1 MiB write to each of 200 volumes of one gateway thread got `ENOSPC` after 23 to 46 s.
With 4 volumes it took 10 s, as it did with 200 before that fix. No data was wrong.

**Likely cause,** from reading the code. Since 85278b6a, retries queue in `SpaceThrottle` behind the paced first attempts, which take 230 ms for each MiB.
The timeout is checked only after a failed attempt.

**Fix.** None was tried. 85278b6a stays, because the bugs that it fixed were worse: overwrites stalled or failed, and on 100 nodes no timeout began.

**Test.** `tests/integration/known_issues/test_late_enospc.py`, an expected failure.
