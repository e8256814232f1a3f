# A gateway thread stayed unused after abandoned migrations

- **Found by:** `HandshakeTest.SecondExportMayBeMigratingBetweenThreads`, after an unrelated change had redrawn its
  schedule.
- **Symptom:** With all volumes on one overloaded thread, none migrated any more.
- **Cause:** The balancer adds the planned load to the target. If every migration was abandoned, that thread had no
  volume, took no sample, and kept the load for ever.
- **Fix:** A thread that takes no sample for some seconds counts as inactive.
- **Test:** The same test, unchanged.
