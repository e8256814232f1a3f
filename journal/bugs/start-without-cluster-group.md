# A gateway or a worker that starts while the cluster group is down does no work (open)

**Found by** a model that tested overwrites without the cluster group on real processes.

**Symptom.** The cluster group has lost its quorum, and a shard on other nodes still has one. Running gateways and workers continue. A gateway that
restarts then serves no read of that shard's volumes, also in release 0.4.0. After a restart of the only worker, overwrites of a volume that filled 40% of the cluster
got `ENOSPC` after 135 MiB. Both restarts pass while the cluster group works.

**Cause.** Both roles get the shards' addresses and the storage nodes only in a view from the cluster group's leader, and store neither.
Only a metadata node asks its peers (`load_storage_nodes_from_peers`).

**Fix.** None was tried. A view from another source may lack revocations.

**Test.** `tests/integration/known_issues/test_restarts_without_cluster_group.py`, two expected failures.
