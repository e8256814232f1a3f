# A restore forgot the shards that were added after the backup

Found by a model testing the metadata of release 0.2.0, on real processes.

The fragments of such a shard were never reclaimed. `add-shards` then reused its identifier in generation 0, and
the new shard halted as rolled back, because the storage nodes knew a position of the old one.

The planner counted only the shards of the backup and of the running replicas. When it replaces the cluster
group, it now also asks the witnesses of each next identifier, and starts every shard that they know empty in the new
generation. This costs one more round of queries, and the command names those shards as lost.

The tests are in `tests/integration/test_recovery_of_changed_layouts.py`.

## Silent witnesses

A model saw it once on real processes, and another reproduced it in the simulator. With all storage nodes down, the plan of `force-quorum --backup` omitted a later shard.
That happened if its nodes were down, or had joined after the backup and had sent no heartbeat to the blank nodes yet.

**Cause.** `find_forgotten_shards` took no position for no shard, also if no witness had answered.

**Fix.** The absence of a shard needs 4 answers, as many as a confirmation needs from fixed witnesses. Otherwise the command is refused. If the storage nodes may have new addresses,
that refusal could be permanent, because they can register only after the recovery. The plan is then made again after 5 s, for late heartbeats, and warns. That is the case if most storage nodes
ask to join the blank cluster, or if a cluster group without a leader has a running replica.

**Tests.** `ARecoveryOmitsNoShardThatTheBackupLacks` and `RunningStorageNodesAtUnknownAddressesDoNotPreventAPlan`.

**Regression.** A model that tested this fix found three refused restores beside storage nodes that ran at new addresses:

| State | Cause | Now |
|---|---|---|
| The cluster had removed as many storage nodes as it has. | Retired records counted towards "most storage nodes", so the refusal was permanent. | They do not count. |
| One of three metadata nodes survived. | The exception required a replica as the plan's source. | A running replica suffices, as for `force-quorum`. |
| Blank metadata nodes, of which one was dead. | The storage nodes cannot register, and the message asked to start them. | It stays refused, because a later shard may exist. The message names the dead nodes as a cause. |

The tests are in `tests/integration/test_recovery_at_new_addresses.py`.

## Shards that never existed

Blank nodes may form more shards than the lost cluster had. A restore adopts their layouts, and reported that all volumes of those shards were lost.
If 8 witnesses know no such shard, the plan now says that it starts empty. The test is `ARestoreReportsNoLossOfShardsThatOnlyTheBlankClusterHas`.
