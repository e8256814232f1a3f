# With fewer than 11 hosts, journal segments are not repaired (open)

- **Found by:** a model testing the clients.
- **Symptom:** With 10 hosts up, chunks are rebuilt on blank disks and spare hosts, but recent small writes are not. `status` reports the
  lower tolerance correctly, and no data was lost.
- **Cause:** `RepairPlanner` scans only chunks. Only a destage repairs a segment, and its new chunk needs 11 hosts.
- **Fix:** Not attempted. It needs a job that rebuilds a segment's fragments, or a destage that commits fewer than 11.
- **Test:** The expected failure in `test_journal_repair.py`.
