# `volume usage NAME` of a cloned volume needed every shard

- **Found by:** a model testing the operator's tools.
- **Symptom:** It timed out while a shard that held neither the volume nor a clone had no quorum.
- **Cause:** It lists the dependents, and a pin does not record the shard of its clone.
- **Fix:** The volume's shard lists the pins on its maps, and each dependent names its pin. The command asks the other shards only until it has found the clone of each pin. No stored format changes.
- **Tests:** `UsageAvailabilityTest` and `test_usage_without_another_shard.py`.
- **Cost:** It needs the shards of the clones, because it never prints an incomplete list. It needs every shard while a pin has no clone: during a clone's creation, and from its deletion or flattening until the release of the pin.
