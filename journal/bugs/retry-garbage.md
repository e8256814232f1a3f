# Overwrites get ENOSPC in a small cluster that is 88% full

**Found by** a model testing the data path on real processes. It is open.

**Symptom.** With disks of 32 MiB and no fault, a guest that overwrites 24 MiB at queue depth 32, with requests of up to 1 MiB, gets
`ENOSPC`. Seconds later the space is free again. At 80% full, or with disks of 96 MiB at 92%, writes only stalled for 8 to 9 s.

**Probable cause.** If one node is full, an attempt still stores its other fragments, which stay for 5 s. The attempts in flight
are as large as the free space, so 11 nodes rarely have space at once.

**Failed attempts.** Throttling the retries like first attempts, and a retry delay that grows to 6 s. Each still gave `ENOSPC` in 2
of 2 runs. Untried: admitting only as many bytes as the fullest of the chosen nodes has free.

**Test.** `known_issues/test_retry_garbage.py`.
