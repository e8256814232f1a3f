# A node that missed a revocation accepts the credential

Open. Found by a model that reviewed the credentials' design. A storage or metadata node that was down during `credentials revoke` accepts
the credential from its start until it reaches the cluster group.

The node cannot distinguish this history from one without a revocation: its disk and its messages are the same. It must therefore refuse
all peers in both, or accept the credential in both. Two changes were considered, and neither was implemented:

| Change | Why not |
|---|---|
| Serve no RPC before the first view, as gateways do. | Storage nodes must serve reads and a metadata recovery without the cluster group, and metadata nodes must form that group. |
| Load revocations from other storage nodes. | It needs a new exchange between nodes, and only shortens the interval: a node that reaches none of them has the same choice. |

The expected failure is `tests/integration/known_issues/test_missed_revocation.py`.
