# A recovery unpinned a volume whose name or shard it corrected

**Found by** a model reading the fixes for release 0.5.0.

**Symptom.** A pinned volume is renamed, and its shard is then restored from an earlier backup. It has its former name, and the balancer may move it.

**Cause.** The reconciliation removes the directory's entry, and adds one from the shard's listing, which has no pins.

**Fix.** From format version 5, the replicated state keeps the pin of a removed entry, as it keeps its group, until the identifier returns. The move history needs no such
fix: only attempts with an idempotency key use it, and a recovery forgets all keys.

The first fix kept the pins in the leader's memory. A correction of over 1,024 volumes takes several commands, and lost them if its leader failed in between.

**Tests.** `VolumeThatGetsItsFormerNameStaysPinned` and `PinOutlastsALeaderChangeBetweenTheCorrections`.
