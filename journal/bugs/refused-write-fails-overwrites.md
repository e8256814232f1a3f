# One refused write gives ENOSPC to the overwrites of other volumes

**Found by** a model testing nearly full clusters on real processes.

**Symptom.** At the live limit, a write to an unmapped block failed after 10 s, as it should. Within 0.4 s, an overwrite of another volume
got `ENOSPC` too.

**Cause.** After a timeout, all writes of the gateway skipped the throttle for 1 s, and failed at their first rejection.

**Fix.** The timeout of a write to unmapped blocks affects only such writes.

**Tests.** `FullNodesTest.OverwriteWaitsAfterAWriteToUnmappedBlocksHasFailed`, and `test_overwrites_continue_beside_a_refused_write`.
