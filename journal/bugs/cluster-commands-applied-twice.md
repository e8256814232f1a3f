# Commands on schedules, groups and nodes applied twice

- **Found by:** a model testing volume management, and one trying its leads.
- **Symptom:** After one late response or a paused API node, `keep_count` returned to an earlier
  value, and retention deleted snapshots. A deletion also hit a later schedule or group.
- **Cause:** These commands had no request identifier.
- **Fix:** They carry one, and so do drains, removals, maintenance, rebalances and layout changes.
  The cluster group records their outcomes with those of the volume operations.
- **Test:** `RepeatedRequestsTest.RetriedScheduleAndGroupCommandsKeepLaterChanges` and
  `PausedAttemptKeepsLaterGroup`.
- **Cost:** Format version 3.
