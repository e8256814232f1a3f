# A refused snapshot request took some of its snapshots

- **Found by:** a model testing management requests.
- **Symptom:** Overlapping `POST /v1/snapshots` with one key answered 409 because one volume had the
  name already. The other volumes got the snapshot, which split a volume group.
- **Cause:** A repeated attempt skipped the check for existing snapshots, and a shard applied the
  items of a batch independently.
- **Fix:** A repeated attempt is refused by a snapshot that is older than its request index. Each
  batch of named snapshots is atomic.
- **Test:** `ReplayedResponsesTest.RetryWithUsedSnapshotNameTakesNoSnapshot` and
  `PausedCommandsTest.ConcurrentSnapshotOfOneMemberDoesNotSplitGroup`.
- **Cost:** A repeated attempt makes more queries. Its check needs format version 3.
