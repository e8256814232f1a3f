# `credentials revoke` returned before the nodes had stored the revocation

- **Found by:** a model reviewing the test of [forgotten revocations](forgotten-revocations.md).
- **Symptom:** A node that lost power just after the command accepted the credential until it reached the cluster group.
- **Cause:** The command polled the revocations in each node's memory.
- **Fix:** It sets `omits_unstored`, and storage and metadata nodes then answer with the revocations of their last committed checkpoint.
- **Tests:** `StoredRevocationsTest`.
- **Cost:** The command also waits for one checkpoint on each of these nodes. A node of 0.2.0 still answers from its memory.
