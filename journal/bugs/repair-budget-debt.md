# An earlier outage postponed the rebuild of a replaced disk

Found by a model that stopped three hosts for 15 s with a repair budget of 1 MiB/s, and later replaced a disk. No chunk was rebuilt in 60 s.

**Cause.** Urgent repairs do not wait for the budget, but were charged to it, and that debt had no bound.

**Fix.** A charge starts no later than the present, so the debt is at most the cost of one job. Charging nothing was rejected, because
routine repairs should pause while urgent ones exceed the budget.

**Test.** `JobSchedulerTest.UrgentRepairsDelayLaterOnesByTheCostOfOneJob`.
