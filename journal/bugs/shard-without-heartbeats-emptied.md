# A recovery emptied a running shard whose heartbeats reach no running node

Suspected by a model testing the fixes of the recovery commands, and then reproduced. It was a regression of
[the removal of a refusal](restore-refused-for-lost-shard.md), which had covered this case while a listed host was down.

**Symptom.** A shard and its nodes were added after the backup, and the cluster group lost its disks. The shard's nodes restarted without
their `NAME.addresses.json`, and their `metadata_addresses` named only a dead host. `force-quorum --backup --yes` warned that no node
had located the shard, and started it empty. By reading, a partition or new addresses for the whole cluster group do the same.

The shard's own replicas stay intact. Once its nodes had registered, a second `force-quorum` brought the volume back with its data.
That must precede `resume-reclamation`.

The warning says to add one of the shard's nodes to `metadata_addresses`. With that node in the client's list, the plan kept the shard, but the
recovery did not finish: the leader announced itself only to registered nodes. It now also does so to those in the shards' layouts, at no further cost.

**Cause.** Only heartbeats locate such nodes. Without them, a running shard and a lost one look the same.

**Not affected.** The command found the shard when it ran just after the blank nodes had started, also after a restart of the shard's nodes with
their address files. Heartbeats are retried at all known addresses, and the plan is made twice, 5 s apart.

**Fix.** The refusal is back, although it blocks the restore of a shard that is really lost. A longer wait finds nothing.
Telling the two apart needs another record of the shard's addresses, for example on its witnesses.

**Tests.** `test_shard_that_knows_only_a_dead_node_is_not_emptied`. `test_recovery_finishes_if_only_the_client_lists_a_shard` failed before that announcement.
