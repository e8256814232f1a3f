# On full small disks, no worker could destage a tail

**Found by** a model testing the data path on real processes.

**Symptom.** A gateway died with a tail of 31 MiB, and another volume filled disks of 64 MiB. Every destage job failed for space,
so the journal was not repaired, and its discards freed nothing.

**Cause.** A worker always wrote the largest chunk. Only the gateway limited its destages to the space.

**Fix.** The worker starts with the chunk that a compaction can relocate, and repeats a destage without space with a quarter.

**Test.** `test_worker_destages_a_tail_that_exceeds_the_reserve`.
