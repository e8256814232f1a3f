# `credentials revoke` cut off a running node that did not answer

- **Found by:** two models, testing upgrades and volumes.
- **Symptom:** Without `--force`, the credential of a paused or unreachable gateway was revoked for good.
- **Cause:** The guard counted a failed query as "does not use it".
- **Fix:** It refuses while any listed node has not reported its credential. That includes nodes that count as down,
  because a pause of a few seconds makes a node one.
- **Test:** `test_credentials.py::test_revocation_needs_force_while_a_node_does_not_answer`, which fails with release
  0.2.0.
- **Cost:** Any revocation needs `--force` while a node is down.
