# A restore forgot the shards that were added after the backup

Found by a model testing the metadata of release 0.2.0, on real processes.

The fragments of such a shard were never reclaimed. `add-shards` then reused its identifier in generation 0, and
the new shard halted as rolled back, because the storage nodes knew a position of the old one.

The planner counted only the shards of the backup and of the running replicas. When it replaces the cluster
group, it now also asks the witnesses of each next identifier, and starts every shard that they know empty in the new
generation. This costs one more round of queries, and the command names those shards as lost.

The tests are in `tests/integration/test_recovery_of_changed_layouts.py`.
