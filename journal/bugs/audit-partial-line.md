# An audit record was joined to an incomplete one

- **Found by:** a model testing volumes.
- **Symptom:** After the log's file system was full, the next request line was not valid JSON.
- **Cause:** A short write left a line without its end.
- **Fix:** A record starts with a line feed if the file does not end with one.
- **Test:** `test_audit_log.py`, which fails without the fix.
