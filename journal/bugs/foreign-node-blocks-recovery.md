# Another cluster's node at a spare node's address blocked recoveries

Found by a model testing the fixes of the recovery commands. A regression of [the check for refusals](refusal-taken-for-loss.md).

**Symptom.** A node with another cluster's credentials ran at the address of a former spare node. `force-quorum` and `restore` failed until
it was stopped.

**Cause.** A refusal at any surveyed address was an error.

**Fix.** A certificate of another authority is an error only if a group to recover may have a replica at that address, and is not restored
anyway. The members are known from the group's replica, or from the cluster group's. A refusal for a revocation, a role or a release is
still always an error, because that node belongs to this cluster.

**Open.** If neither the group nor the cluster group has a usable replica, such a node still blocks `force-quorum --backup`, and a `restore`
that would empty a later shard. That refusal is needed. The spare may have received replicas after the backup, and the rebuilt hosts
may have a new authority, because the old one was lost with them. The node then holds the only current replica, and the recovery would
discard its acknowledged writes. The handshake fails in both cases, so the command cannot tell them apart.

**Tests.** `test_recovery_beside_a_foreign_node.py`. `test_foreign_node_does_not_block_a_forced_quorum_on_blank_disks` is an expected failure.
