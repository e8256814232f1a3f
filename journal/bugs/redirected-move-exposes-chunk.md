# A redirected move put a fourth fragment in a rack

**Found by** a model reading `ChunkWriter`.

**Symptom.** In a test with 13 nodes in 4 racks, a move left a full node for a destination that was late or had crashed. The fragment went to the fourth node of a rack,
so a rebalance exposed the chunk to the loss of that rack.

**Cause.** A move refused such a replacement only if the destination was full.

**Fix.** It refuses it for any cause. It waits for a late destination, and fails with a failed one.

**Test.** `ChunkRepairTest.MoveKeepsTheRackLimitIfItsDestinationIsLateOrFails`, which failed in both cases without the fix.

**A destination that fails before the upload.** A model that tested the fix killed the destination of a rebalance at 2 MiB/s, and 11 to 15 chunks were exposed for about 4 s.
The worker checks the destination before it waits for bandwidth and reads the chunk. If it failed meanwhile, `replace_fragments` chose another node without that
refusal. It now applies there too. The test has this as its third case, which failed without the fix.
