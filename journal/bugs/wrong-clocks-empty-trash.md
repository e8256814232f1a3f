# Wrong clocks on most metadata nodes emptied the trash

**Found by** a model that read the limits of [the cluster's time](../cluster-time.md). One wrong time source suffices.

**Cause.** Only the median of the wall clocks decided on the expiry.

**Fix.** From format version 5 on, leaders also count each entry's seconds on their monotonic clocks, and log them every 10 s. An entry expires once both agree.
With 60 s, the return of the leadership 30 s after a restart delayed an expiry by that long.

**Cost.** Outages delay the expiry. An entry from before the finalization counts from then on.

**What remains.** A schedule needs the calendar. Each step forward of most clocks starts one run, whose retention deletes each volume's oldest snapshot.
Counting time there would also drop the run that is due after an outage.

**Test.** `TrashTest.WrongClocksOnAllNodesExpireNothingEarly`. `SchedulesTest.WrongClocksOfAllNodesExpireNothing` is an expected failure.
