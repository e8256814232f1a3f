# A second relay restart refused an idle guest of 0.2.0

- **Found by:** a model testing the clients.
- **Symptom:** The guest hung while its migration's destination waited, if another client had used the relay between the restarts.
- **Cause:** Only a relay without a record file accepted older processes as unrecorded guests, and the other client created that file.
- **Fix:** The record has the start time of the first relay that kept it in this boot, and each relay compares with that.
- **Test:** `test_second_relay_restart.py`.
