# `status` was `ok` while a metadata follower was cut from the storage nodes

- **Found by:** a model testing the clients, with [the return of leadership to such a node](leader-without-witnesses.md).
- **Symptom:** `status` named no link, although the node could not have led a group.
- **Cause:** Only leaders contact the witnesses.
- **Fix:** `status` sends `ProbeWitnesses` to each metadata node that has a replica and answers a ping. It reports a node that fails 3 rounds, at least 1 s apart, while another node succeeds in each. So a busy node, or failed storage nodes, cause no report.
- **Tests:** `NodeHealthTest.StatusNamesAFollowerThatIsCutFromTheStorageNodes` and `StatusAcceptsAFollowerWithSlowLinksToTheStorageNodes`.
- **Cost:** Each `status` makes every such node query 11 storage nodes, and takes 3 s during this fault. A shorter `--timeout` misses it, and a node of 0.2.0 cannot be probed.
