# A long command used a later object of the same name

- **Found by:** a model testing management requests.
- **Symptom:** One `volume clone` with 5,000 names cloned two different snapshots, because the source
  was replaced between its batches. One `snapshot create` over many groups gave a snapshot to a
  volume that took over a name meanwhile.
- **Cause:** Without an idempotency key, each batch reserved its own request index.
- **Fix:** Clones, snapshots, snapshot attaches and changes of limits reserve one index before their
  first lookup. `snapshot create` checks its names again after it has read their groups. Setting a
  group does not see later volumes.
- **Test:** `PausedCommandsTest.ClonesDoNotUseLaterSnapshot`, `GroupSnapshotOmitsLaterVolume` and
  `ReplayedResponsesTest.PausedAttemptDoesNotAddLaterVolumeToGroup`.
- **Cost:** Such a command fails, and keeps its finished batches. It needs format version 3.
