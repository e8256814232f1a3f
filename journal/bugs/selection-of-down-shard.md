# New volumes and the balancer selected a shard that was down

**Found by** a model whose creation and restore timed out during a shard's outage, and by one that read the balancer.

**Symptom.** Every creation, clone and restore waited while the shard for new volumes was down, and kept its name locked. The balancer never relieved a hot shard while another was down.

**Cause.** Both selections used only counts. A shard that is down has no load, so the balancer preferred it, and each failed move started the cooldown of its volumes.

**Fix.** The leader of the cluster group first asks the shards that a creation would get. If one confirms no leader within 2 s, it writes the emptiest shard that answers into the request, so the log format is unchanged.
A balancer that has planned a move asks all shards, and plans again with those that answer.

**Cost.** With several shards, a creation takes one more round trip, and 2 to 4 s longer while its default shard is down. A redirected request puts all of its volumes into one shard.

**What remains.** A creation waits if its shard fails after the probe, or if `--shard-of` or `--for-gateway` selects that shard. `remove-shard` also waits for a destination that is down.

**Tests.** `ShardOutageTest.NewVolumesGoToAnAvailableShard` and `test_hot_shard_is_relieved_toward_an_available_shard`.
