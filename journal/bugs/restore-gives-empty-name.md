# A repeated restore gave a volume the empty name

- **Found by:** a model testing volume management.
- **Symptom:** No command could reach the volume afterwards.
- **Cause:** A repeated attempt sends a placeholder for an entry that it cannot find. It could equal
  a stored name, and its new name was empty.
- **Fix:** The placeholder cannot exist, and the leader refuses an empty new name.
- **Test:** `RepeatedRequestsTest.RepeatedRestoreOfUnknownEntryChangesNothing`.
- **Cost:** None.
