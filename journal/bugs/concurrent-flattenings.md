# Flattenings that each fit blocked each other

**Found by** a model testing the data path on real processes.

**Symptom.** Two clones inherited 1,600 MiB each, and 2,430 MiB were writable. Each published 1 GiB, and neither could finish.

**Cause.** Each job got the whole free space, and published steps keep theirs.

**Fix.** Before its first copy, a job lists the [copying](flatten-queue.md) flatten jobs of all shards. It runs beside them only if their
inherited blocks fit together. An unmeasured map counts with its size. Among jobs that start together, the first by shard
and map waits for the others to fail.

**Tests.** `ConcurrentFlattenTest`, with 1 and 4 shards, and `test_concurrent_flattenings.py`.

**Cost.** One request to each shard for each job, and 2 s if a shard has no leader. Flattenings that may not fit together run in turn.

**What remains.** The jobs of a shard that does not answer, has just changed its leader or runs 0.2.0 are not counted. The
free space is a few seconds old, so a job that starts as another ends may publish steps and then wait for space.
