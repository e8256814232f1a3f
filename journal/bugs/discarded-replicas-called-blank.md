# `status` called a working shard blank

Found by a model testing the recovery commands.

**Symptom.** After a rebalance, and without a cluster leader, `status` reported blank disks for a moved shard, and suggested a restore.

**Cause.** The diagnosis saw only the shard's discarded replicas, and counted them as blank members.

**Fix.** It ignores replicas that have a removal version.

**Tests.** `DiscardedReplicasDoNotCountAsBlank`.
