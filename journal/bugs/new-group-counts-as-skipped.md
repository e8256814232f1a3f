# Volumes that had their snapshot were reported as skipped

- **Found by:** a model testing schedules while groups changed and leaders failed.
- **Symptom:** A run reported skipped volumes although all had its snapshot. A retry of
  `POST /v1/snapshots` likewise answered 409.
- **Cause:** The volumes became a group between two attempts. The second took the snapshots that
  their shards had made for the first as those of another operation.
- **Fix:** The snapshots of a run record its index, and a set recognizes those with its own index.
- **Test:** `GroupSnapshotsTest.NextLeaderDoesNotReportNewGroupAsSkipped` and
  `RetryCountsVolumesOfNewGroupOnce`.
- **Cost:** None. It needs format version 3.
