# Pauses of a shard leader made a gateway report it as unreachable

- **Found by:** `LastingLeaderFaultTest.SchedulingDelaysStartNoElection`, after an unrelated change had redrawn its
  schedule.
- **Symptom:** Leadership moved without a fault of any link, in 1 of 100 seeds.
- **Cause:** A ping counted as failed after a fixed time, even if the leader was paused and answered nobody.
- **Fix:** A ping is late only once the leader has answered through the forwarder meanwhile.
- **Test:** The same test, which then passed on all 100 seeds.
