# A resume gave wrong advice for a group that had grown, or split it

- **Found by:** a model testing volume management.
- **Symptom:** `snapshot create --all --resume` failed every time, and advised to resume. The audit
  found that within one shard it silently gave the new disk a later snapshot of the same name.
- **Cause:** Every error got the same advice, and a shard does not know the groups.
- **Fix:** A resume finds the groups of which only some volumes have the snapshot, takes all other
  volumes, and names the group.
- **Test:** `GroupSnapshotsTest.ResumeNamesGroupThatHasGrownAndDoesNotSplitIt`.
- **Cost:** A resume queries the snapshots of all grouped volumes.
