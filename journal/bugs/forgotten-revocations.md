# A metadata node outside the cluster group forgot revocations

Found by a model reviewing the credentials. After a restart, such a node accepted a revoked credential until it reached the cluster group.

**Cause.** A metadata disk held the revocations only as a part of the cluster group's state.

**Fix.** Every metadata node stores those that it knows in the header of its Raft checkpoint, which earlier releases ignore, and loads
them before it listens.

**Test.** `test_restarted_metadata_node_refuses_a_revoked_credential` in `test_credentials.py`.

**Cost.** One checkpoint on each metadata node for each revocation.
