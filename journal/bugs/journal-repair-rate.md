# A gateway with many open volumes repaired 4 journals a second

- **Found by:** a model that tried failures reported for other systems.
- **Symptom:** After three failures, 7,556 of 8,000 journals were still degraded after 120 s.
- **Cause:** While a paced destage kept the others from being due, a scan found no candidate and postponed the next
  scan beyond the end of the pacing. Only the 250 ms timer then started a destage.
- **Fix:** The candidates during the pacing have their own ranking.
- **Test:** `DestageProgressTest.JournalsOfManyOpenVolumesAreRepaired`. Without the fix, 196 of 400 are degraded after
  a minute.
