# Overlapping creations of a schedule lost a setting

- **Found by:** a model testing volume management.
- **Symptom:** Both requests got 204, and one setting had its default.
- **Cause:** Only the change of an existing schedule named the settings that it expected.
- **Fix:** A creation expects empty settings, and is computed again after a conflict.
- **Test:** `RepeatedRequestsTest.ConcurrentCreationsOfScheduleKeepBothSettings`.
- **Cost:** Format version 3.
