# `volume usage NAME` of a cloned volume needs every shard (open)

- **Found by:** a model testing the operator's tools.
- **Symptom:** It times out while a shard that holds neither the volume nor a clone has no quorum.
- **Cause:** It lists the dependents, and a pin does not record the shard of its clone.
- **Fix:** None. Omitting a shard would give an incomplete list as if it were complete, so the command fails.
- **Test:** The expected failure `test_usage_without_another_shard.py`.
