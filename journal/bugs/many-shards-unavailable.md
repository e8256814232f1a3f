# With hundreds of shards, the cluster stayed unavailable for minutes

- **Found by:** a model testing failures reported for other systems.
- **Symptom:** After `add-shards --total 1024 --wait` or a restart, commands failed for 90 to 130 s.
- **Cause:** Before a group served, it asked every other group whether that was rolled back: a million calls. If one was not
  ready, it slept for 50 ms times the group count. `--wait` did not include this.
- **Fix:** The leaders on one node share each round of calls (`HistorySurvey`). A leader only uses a round that starts after
  its own confirmation, so no answer is older than before. It retries within 1 s, and `--wait` waits for the confirmations.
- **Test:** `ManyShardsTest` bounds the number of calls.
- **Cost:** Rounds on one node start at least 2 ms times the group count apart.
