# `trash restore` waited while any shard was down

**Found by** a model testing the trash.

**Symptom.** `trash restore` and `trash delete` timed out during the outage of a shard that did not hold the entry.

**Cause.** They resolved `NAME` to the entry's reserved name by listing the volumes of every shard.

**Fix.** The cluster group's directory has those names, and resolves them. It answers "busy" while an operation on a matching entry is unfinished, so a
volume that is moving to the trash does not count as absent. Under a leader of release 0.4.0, the command lists the shards as before.

**Cost.** One RPC method. `trash list` still needs every shard, for the sizes, as `volume list` does.

**Tests.** `TrashBesideDownShardTest`.
