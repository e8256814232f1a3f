# Repairs wait for a slow node, and rebalancing feeds it

**Found by** a model, on [500 machines](../scale-of-0.4.0.md): five storage nodes had puts of over 8 s.

**Cause.** The first reading, that every put waits for a slow node, was wrong. A new chunk's late put already went to another node, and cleaning's reads were
hedged. A node's histogram also counts the puts that their sender has abandoned. Two things did wait:

- A put counted as late by comparison with six finished siblings, which a repair or a move never has. Those waited for up to 30 s.
- A node that writes avoid becomes the emptiest, so the shards moved fragments to it. With 2 of 16 nodes stopped for 600 of every 650 ms, they started about 600 moves a second.

**Fix.** A put with few siblings is late after the usual duration of such puts, and at least 1 s. It is replaced by the same rules as any other, so
the limits of hosts and racks hold. While a shard cleans, only a node that is too full starts automatic moves, because the writes fill a healthy empty node.

A writer also kept any number of late nodes suspect, for up to 5 s each. On 100 congested machines, 24% of the chunk reads avoided their node. Now at most
a tenth of the nodes that answer probes, or 3, stay suspect beyond the first probe.

**Limit.** A shard that does not clean still moves fragments to a slow node, but each late put is redirected and makes the worker refuse further moves to it for a while.

**Tests.** `ChunkRepairTest.RedirectsALateFragment`, `NodeSelectorTest.AvoidsFewNodesWhenAllAreLateAtTimes` and `RebalanceTest.DoesNotFillANodeThatWritesAvoidDuringCleaning`.

The run with stopped nodes was not repeated after the fix.
