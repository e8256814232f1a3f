# A recovery emptied a running shard that it could not locate

Found by a model testing the recovery commands.

**Symptom.** A shard and its nodes were added after the backup. The cluster group lost its disks, and one of its nodes stayed down.
`force-quorum --backup` said that the shard had no running replica, and started it empty.

**Cause.** Such nodes are found only through the cluster that forms on the blank disks, and that needs all listed nodes.

**Fix.** Without that cluster, the command [finds the nodes through their heartbeats](restore-refused-for-lost-shard.md), or refuses.
A plan that empties a shard is made again after
5 s, in case its nodes were about to register.

The new test showed a second race in 4 of 6 runs. A blank cluster that was just forming had no UUID yet, so its cluster group counted as
the backup's and as working, and the recovery never finished. Such a plan is also made again.

**Tests.** `test_running_shard_is_found_without_a_cluster_group`.
