# A cluster leader of 0.2.0 acknowledged changes without witnesses

- **Found by:** a model testing [the fix of blocked commands](changes-that-await-witnesses.md) among mixed releases.
- **Symptom:** A rename or a snapshot across shards succeeded with fewer than 4 storage hosts, although the shard's leader had this release.
- **Cause:** The shard left the wait to every sender. A leader of 0.2.0 ignores `unwitnessed_position`, and so did the renames of a recovery.
- **Fix:** The shard waits unless the request has `defers_witness_wait`. The field is removed before the request is logged.
- **Test:** `test_rename_waits_for_witnesses_under_an_old_cluster_leader`.
- **Cost:** Under a cluster leader of 0.2.0, such an operation keeps its names locked, and a schedule expires nothing, until 4 storage hosts are up.
