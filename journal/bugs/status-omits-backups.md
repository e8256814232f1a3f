# `status` omitted the backups without a warning

**Found by** a model that read the code.

**Symptom.** While a shard was down, or if the listing of the schedules or the backups failed, `backups` was null, and the warnings of late and failing backups vanished.

**Cause.** `assess_schedules` ignored these errors.

**Fix.** `status` warns that the state of the backups is unknown, and names the cause. At first it blamed the cluster group if the wait for a shard had used up `--timeout`, which another model found.

**Test.** `ShardOutageTest.StatusWarnsThatTheBackupsAreUnknown`, for a shard that is down, and `StatusNamesItsTimeoutAsTheCauseOfUnknownBackups`.
