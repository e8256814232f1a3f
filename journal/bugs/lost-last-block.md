# A lost last block could not be overwritten

**Found by** a model testing the data path on real processes.

**Symptom.** In a volume whose size is no multiple of 4 KiB, a write or discard of a lost last block gave `EIO`, so the loss could
not be cleared.

**Cause.** That block is partial, so the gateway read it first.

**Fix.** If the block is lost, and one request covers it up to the volume's size, the gateway starts from zeros.

**Test.** `DamageTest.LostLastBlockOfAnUnalignedSizeCanBeOverwritten`.
