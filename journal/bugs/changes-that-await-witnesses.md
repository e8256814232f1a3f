# Changes that waited for witnesses blocked other commands

- **Found by:** a model testing the [fix of unwitnessed snapshots](unwitnessed-commit.md).
- **Symptom:** With fewer than 4 storage hosts, a timed-out rename or group snapshot across shards made `volume detach --force` fail until they returned. Schedules took snapshots, expired none, and reported the volumes as skipped.
- **Cause:** The cluster group's operation kept its names locked while the shard's answer waited for 4 witnesses. A run of a schedule never reached its deletions.
- **Fix:** A shard answers these steps once its running witnesses have stored them, and names its position if those are too few. The operation finishes, and records the positions with its outcome. Each response to its request, from any leader, first waits until 4 witnesses have stored them, and is "outcome unknown" if a shard has lost one. A run waits in the same way after its deletions.
- **Rejected:** Waiting only for the cluster group's witnesses, or for a shard's current position, would acknowledge a change that a rollback of that shard alone has undone.
- **Tests:** `UnwitnessedOperationsTest` and `test_pending_changes.py`. `RollbackWitnessesTest.ChangesOfDataWaitForFourWitnesses` shows that the protection stays.
- **Cost:** One RPC method, and a field of `finish_operation` and of outcomes, which is written only in such an outage. If only a shard's disks roll back before an operation is acknowledged, the cluster group no longer repeats its step there, as for a creation or a deletion.
