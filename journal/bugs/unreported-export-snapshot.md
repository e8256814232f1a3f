# A failed export left its snapshot without a word

- **Found by:** a model testing the operator's tools.
- **Symptom:** An export that failed during a metadata outage left `export-*`, which holds space, and its error did not name it.
- **Cause:** The error of the deletion was dropped if the export had failed too.
- **Fix:** The error names the snapshot whenever its creation or deletion has failed.
- **Test:** `test_abandoned_export_snapshot.py`.
