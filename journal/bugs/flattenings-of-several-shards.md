# The automatic flattenings of several shards exceeded half of the free space

Suspected by a model reading the reclaimer, and reproduced in the simulator: three shards each copied a third of the free space at once.

**Cause.** Each shard gave one copy the whole budget, without knowing of the others. The admission of jobs only keeps them within all of the free space.

**Fix.** A shard publishes what it copies or is about to copy, then asks the others, and starts only what fits beside their claims.
A refused shard waits for a random time of up to 5 s.

**Test.** `ConcurrentFlattenTest.AutomaticCopiesOfAllShardsTakeAtMostHalfOfTheFreeSpace`.

**Cost.** One query to each shard before a start. A flattening of a deleted snapshot's child that cannot finish keeps its claim.
A shard that does not answer, or runs 0.2.0, claims nothing.
