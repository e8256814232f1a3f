# Three commands under a metadata leader of 0.2.0

Found by a model testing [the fix of blocked commands](bug-changes-that-await-witnesses.md) among mixed releases. All are open, and no fix
was attempted. `known_issues/test_old_metadata_leaders.py` has their expected failures.

| Symptom | Cause | Untested fix |
|---|---|---|
| A rename or a snapshot across shards is acknowledged with fewer than 4 storage hosts, as in 0.2.0. | The shard leaves the wait to the cluster leader, and one of 0.2.0 ignores `unwitnessed_position`. By reading, so do the renames of a recovery. | The shard waits, unless the request says that its sender will. |
| A waiting rename times out although the storage nodes have returned. | Its shard's new leader lacks `WaitForWitnesses`. | None that keeps the wait. |
| `volume usage NAME` lists no dependents, as in 0.2.0. | An absent `may_have_children` counts as false. | Ask every shard then. |
