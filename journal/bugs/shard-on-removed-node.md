# `metadata add-shards` placed a shard on a removed node

**Found by** a model testing the operator's tools.

**Symptom.** Within 3 s of a node's stop, or of a change of the cluster group's leader, the planner chose a node that had been replaced.
The shard never formed, and the commands that need every shard timed out.

**Cause.** A new leader presumes that every registered service is up, and registrations of metadata nodes are never deleted.

**Fix.** Each command that changes a layout asks the nodes themselves, and counts a silent one as down, unless the operator has named it.

**Test.** `test_shard_on_removed_node.py`.

**Cost.** Up to 2 s while a node is silent. The command must reach the nodes that get replicas.

**Limit.** If a node dies between that answer and the formation, the shard waits until a node runs at its address.
