# Changes that wait for witnesses block other commands (open)

- **Found by:** a model testing the [fix of unwitnessed snapshots](bug-unwitnessed-commit.md).
- **Symptom:** With fewer than 4 storage hosts, a timed-out rename or group snapshot across shards makes `volume detach --force` fail until they return. Schedules take snapshots, expire none, and report the volumes as skipped.
- **Cause:** The cluster group's operation keeps its names locked while the shard's answer waits for 4 witnesses. A run of a schedule never reaches its deletions.
- **Fix:** Not attempted. That fix stays, because the old bug lost acknowledged snapshots. The operation could finish with the running witnesses, and only its command wait for 4.
- **Test:** The expected failures in `test_pending_changes.py`.
