# One command took a volume group at two instants

- **Found by:** a model testing volume management.
- **Symptom:** With over 2,048 snapshots in one command, a VM's disks showed a state that never
  existed.
- **Cause:** Only groups that span shards were kept together. The other targets were cut into
  batches in argument order.
- **Fix:** A group's snapshots of one name are packed into the same batch.
- **Test:** `GroupSnapshotsTest.GroupInOneShardIsNotSplitBetweenBatches`.
- **Cost:** One more query for such a command.
