# A leader that received nothing was replaced late

- **Found by:** `LeaderFaultTest.LeaderSendsButDoesNotReceive`, after an unrelated change of its schedule.
- **Symptom:** Requests stalled for up to 286 ms, against a bound of 250 ms, in 12 of 300 seeds.
- **Cause:** A follower counted the silence from its first unacknowledged message. Outside the fastest quorum, it sends that
  one about 50 ms after the link has failed. Three such followers refused the first pre-vote.
- **Fix:** Once a message is overdue by 25 ms and three times the measured delays, the silence starts 50 ms before it.
- **Test:** `ElectionTimerTest`. All of the 300 seeds then passed.
- **Cost:** A voter gives up such a leader 50 ms sooner. A candidate still needs a client's suspicion.
