# A metadata leader with a hung disk counted as a voter

- **Found by:** two models, testing the storage nodes and the metadata.
- **Symptom:** `safe-to-stop` approved stopping three other nodes, which ended the quorum.
- **Cause:** The followers committed without the disk, and the leader stepped down only with 64 MiB of pending writes.
- **Fix:** It also steps down when a write with a committed entry is 10 s old. A time limit alone would depose every
  leader of a group whose disks are all slow.
- **Test:** `NodeHealthTest.StatusReportsAHungDiskOfAShardLeader`, which fails without the fix.
