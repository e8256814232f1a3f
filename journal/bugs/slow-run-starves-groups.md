# A run that outlasted its interval starved the last groups

- **Found by:** a model testing volume management.
- **Symptom:** With 8,000 groups and `--every 1s`, over half of the volumes never got a snapshot,
  and nothing was reported.
- **Cause:** Each due time cancelled the unfinished run, the next began with the first group again,
  and only a finished run counted its skips.
- **Fix:** A run that makes progress postpones the next. One that has stalled is ended, with its
  remaining volumes reported as skipped. A group starts only after its shards have answered, so a
  shard that is down does not occupy the slots of the others.
- **Test:** `GroupSnapshotsTest.RunThatOutlastsItsIntervalReachesEveryGroup` and
  `SupersededRunReportsVolumesOfUnreachableShard`.
- **Cost:** Such a schedule takes fewer runs than its interval implies.
