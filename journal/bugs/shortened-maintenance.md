# A second `maintenance start` shortened the maintenance

- **Found by:** a model testing the operator's tools.
- **Symptom:** After `--duration 8h`, a start with the default duration ended the maintenance 7 hours early.
- **Cause:** The command overwrote the end time.
- **Fix:** From format version 3 on, the later end time counts. To shorten a maintenance, end it first.
- **Test:** `test_repeated_maintenance.py`.
