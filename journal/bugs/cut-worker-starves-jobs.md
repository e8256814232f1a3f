# A worker with cut links kept the jobs that it could not finish

**Found by** the simulation's progress round, in 2 of 1,250 seeds.

**Symptom.** One of two workers reached the metadata nodes, but not every storage node. A flattening and a repair did not
finish in 120 s, although the other worker was idle.

**Cause.** A worker polls again as soon as its job ends, and the retry delay is a multiple of the poll delay, so the same
worker got the job each time. The repair even succeeded each time: its only reachable target counted as down.

**Fix.** For a minute after a failed job, a worker gets no job while another one that has failed less recently polls
for that kind. A repair that ends on a down node reports a failure.

**Tests.** `JobAdoptionTest.WorkerWithAFailedJobYieldsToAnotherThatPolls` and `CutWorkerTest`. Two scripted clusters for the
flattening did not reproduce the lockstep of the polls, and were dropped.

**Cost.** A superseded job counts as failed, so jobs go to the other workers first, until their slots are full.
