# Two concurrent commands gave two schedules one repository

**Found by** a model that ran two `schedule set` at once. Each schedule then expired the other's backups.

**Cause.** Only the client compared the repositories.

**Fix.** From format version 5 on, the cluster group refuses the second. The client then reads the schedules again, and names the first.

**Test.** `SchedulesTest.ConcurrentSchedulesCannotShareARepository`.
