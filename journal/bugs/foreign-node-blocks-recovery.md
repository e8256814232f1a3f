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

**Failed attempt.** The planner took the backup's layouts as current if 8 witnesses answered, and none had a later position of the cluster
group than the backup. That passed the expected failure, whose cluster was idle after the backup. But one attached volume (3 positions) or one
restart of a storage node (1 position) brought the refusal back, so it would help almost no cluster in use, and was dropped. A position
does not say whether a layout has changed. A fix needs the layouts on the witnesses, which changes the protocol and the stored format.

**Tests.** `test_recovery_beside_a_foreign_node.py`, whose `test_spare_that_received_replicas_after_the_backup_is_not_taken_for_lost` fails
without the refusal. `test_foreign_node_does_not_block_a_forced_quorum_on_blank_disks` is an expected failure, and changes the cluster after its backup.
