# A command that had applied reported that no leader answered

**Found by** a model testing [the witnesses](unwitnessed-commit.md).

**Symptom.** With fewer than 4 storage hosts up, `snapshot create` failed with "no metadata leader answered", and the snapshot existed.

**Cause.** The shard held its answer for 8 s, and the client's attempt timed out after 4 s. The cluster group did say that a rename was applied, but the
command reported only its last attempt, which the deadline had ended.

**Fix.** Once the running witnesses have stored the change and are too few, the shard answers "busy", and says that the request is applied. A retry loop
reports that answer if the deadline ends the next attempt within 2 s.

**Open.** The command still fails although it has applied. [Two attempts](unwitnessed-commit.md) changed what is acknowledged. A check before the change would only narrow the interval,
because the hosts can fail after it. It would also have to tell a first attempt from the repetition of one that has applied.

**Tests.** `AChangeThatTimesOutWithoutWitnessesSaysThatItIsApplied`. `test_snapshot_command_that_fails_creates_no_snapshot` is an expected failure.
