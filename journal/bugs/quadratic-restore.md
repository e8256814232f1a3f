# Restoring an increment took quadratic time

- **Found by:** a model testing backups and upgrades.
- **Symptom:** Verifying an increment of 100,000 scattered blocks took 210 s.
- **Cause:** Boost.ICL's `operator&` copies the whole set of superseded ranges, and ran once for each record.
- **Fix:** `add_intersection` visits only the overlapping ranges.
- **Test:** `BackupTest.ChainRestoresAnIncrementWithManyRanges`. Without the fix it was stopped after 90 s. With it,
  all of `cli_test` takes 7 s.
