# A node that missed a revocation accepts the credential

Open. Found by a model that reviewed the credentials' design. A storage or metadata node that was down during `credentials revoke` accepts
the credential from its start until it reaches the cluster group.

The node cannot distinguish this history from one without a revocation: its disk and its messages are the same. It must therefore refuse
all peers in both, or accept the credential in both.

**Failed attempt.** Storage nodes closed every connection until their first view, as gateways do (`requires_revocations`). The expected
failure passed, and so did `test_disaster_recovery.py`. But a recovery learns from the witnesses which shards were added after its backup.
After a restart of the storage nodes without the cluster group, none answered, and the plan of `force-quorum --backup` omitted a running
shard without a warning. The change was dropped. It cannot apply to metadata nodes either, which must form the cluster group.

**Considered, not built.** A node could load revocations from its peers. That needs a new exchange between nodes, and only shortens the
interval: a node that reaches none of them has the same choice.

**Tests.** The expected failure is `tests/integration/known_issues/test_missed_revocation.py`.
`test_restarted_storage_nodes_report_a_later_shard_without_a_cluster_group` fails with the attempt.
