# A metadata drain moved replicas onto the node that had just been drained

- **Found by:** a model testing the operator's tools.
- **Symptom:** After three drains in a row, the first node had replicas again. If it had been stopped, the second drain never ended.
- **Cause:** The planner prefers the node with the fewest replicas, and nothing records a drain.
- **Fix:** A node that has had replicas and is in no group is chosen last. That needs no new replicated state.
- **Test:** `test_repeated_metadata_drains.py`.
