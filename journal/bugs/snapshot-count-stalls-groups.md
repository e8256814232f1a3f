# Commands on a volume with very many snapshots stalled all groups

- **Found by:** a model testing failures reported for other systems.
- **Symptom:** With 131,072 snapshots of one volume, another shard's requests waited for 2.6 s, and a restart took 47 s.
  Declaring 20,000 volume groups took 98 s.
- **Cause:** Each item of a batch scanned the volume's snapshots, and each deletion shifted them and the retained versions.
  Each `set_group` scanned all grouped volumes.
- **Fix:** Snapshots and groups have an index by name, and the retained versions are a B-tree. No format changes.
- **Test:** `ShardVolumeTest.SnapshotCommandsNeitherScanNorMoveTheOtherSnapshots` counts comparisons. The expected failure
  compared CPU times. It passed with the fix, and was removed for that reason.
- **Cost:** 40 bytes for each snapshot, and about 150 for each volume, in every replica.
