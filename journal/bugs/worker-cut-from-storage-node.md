# Overwrites get `ENOSPC` while the worker cannot reach a storage node (open)

**Found by** a model that overwrote clusters during lasting link faults on real processes.

**Symptom.** 12 hosts of 32 MiB were filled to 94% of `writable_bytes`, and the link from the only worker to one of them was cut. After about 45 s, overwrites of 512 KiB
got `ENOSPC`, until the link returned. Without the fault they succeeded, and with that node paused they waited. At 90%, none failed in 90 s, but their rate fell
by over 90%. These disks have no live limit, and no run has shown it on larger ones.

**Probable cause.** Cleaning rewrites chunks onto the 11 hosts that the worker reaches, which cannot hold all data. The node is up for the shard and the gateway, so
they see no [outage](../../docs/space.md#while-nodes-are-down). Nothing then conserves the free space, and a write without space times out.

**Fix.** None was tried.

**Test.** `tests/integration/known_issues/test_worker_cut_from_storage_node.py`, an expected failure.
