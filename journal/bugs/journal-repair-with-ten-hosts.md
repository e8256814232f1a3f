# With fewer than 11 hosts, journal segments are not repaired (open)

- **Found by:** a model testing the clients.
- **Symptom:** With 10 hosts up, chunks are rebuilt on blank disks and spare hosts, but recent small writes are not. `status` reports the
  lower tolerance correctly, and no data was lost.
- **Cause:** `RepairPlanner` scans only chunks. Only a destage repairs a segment, and its new chunk needs 11 hosts.
- **Fix:** None. The third design below was written, but never built or run, for lack of time.
- **Test:** The expected failure in `test_journal_repair.py`.

## Attempt

| Design | Result |
|---|---|
| A destage commits a chunk with fewer than 11 fragments. | It breaks invariant I1. |
| A worker rebuilds the fragment under its old name. | A blank disk has a new `NodeId`, so one name would be on two nodes, against I3. A damaged fragment could not be replaced on its node. |
| A segment gets `replacements`, as a chunk has. | No flaw is known. It changes the shard's format and what counts as garbage, so it must not be released untested. |

That design needs all of this:

- `RepairPlanner` diagnoses segments only while fewer than 11 hosts are healthy, and skips pinned ones, whose ranges hold copies.
- Workers may call `Append`. They verify the new fragments within the edit token's lifetime, and take no fourth unconfirmed disk,
  because a segment has no retained sources.
- The edit requires an unchanged `block_count`. It revokes the holder's lease, whose open segment and destages use the old names.
- The reference index, the reference listing, pushed deletions and sources use the new names. A destage that pins an outdated copy
  of the segment is rejected.
- Views of snapshots reload the placements of their segments.
- The simulation's `CellLedger` assigns a replacement to its segment, and `list_stripe_references` uses a segment's length.
