# `volume usage NAME` listed no dependents under a shard leader of 0.2.0

- **Found by:** a model testing [the fix of blocked commands](changes-that-await-witnesses.md) among mixed releases.
- **Symptom:** `dependents` was empty for a snapshot with clones.
- **Cause:** An absent `may_have_children` counted as false, and absent `pin_owners` as complete.
- **Fix:** The field has presence. Without it, the command asks every shard.
- **Test:** `test_usage_lists_dependents_under_an_old_shard_leader`.
- **Cost:** Under such a leader, the command needs all shards, and those of 0.2.0 list all their maps.
