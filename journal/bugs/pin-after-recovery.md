# A recovery unpinned a volume whose name or shard it corrected

**Found by** a model reading the fixes for release 0.5.0.

**Symptom.** A pinned volume is renamed, and its shard is then restored from an earlier backup. It has its former name, and the balancer may move it.

**Cause.** The reconciliation removes the directory's entry, and adds one from the shard's listing, which has no pins.

**Fix.** From format version 5, the correction carries the pin of the removed entry with the same identifier. The move history needs no such
fix: only attempts with an idempotency key use it, and a recovery forgets all keys.

**Limit.** A correction of more volumes than fit into one command loses the remaining pins if its leader fails between the commands.

**Test.** `MoveRecoveryTest.VolumeThatGetsItsFormerNameStaysPinned`.
