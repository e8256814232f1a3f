# A partial flattening kept the chain depth

**Found by** a model testing the open leads. No release has partial flattenings.

**Symptom.** After 16 cycles of snapshot, rollback, deletion and overwrite, a volume with one ancestor had a `chain_depth`
of 16. The next rollback copied it whole, another volume got `ENOSPC`, and `snapshot diff` listed 330 MiB instead of 1.
A volume that skipped a parent whose full flattening was waiting had 10 ancestors and a depth of 1.

**Cause.** `finish_flattening` replaced the parent by the base, and left the depth.

**Fix.** If the base is in another map than the parent, the depth becomes that of the base plus 1. The descendants in
the shard change by the same amount: otherwise rollbacks that precede the end of each flattening would accumulate the error.
Existing clones in other shards keep their depth, which only shifts when their own descendants cause a flattening.

**Tests.** `PartialFlattenTest.*ChainDepth*`.

**Cost.** One pass over the shard's maps at the end of such a flattening.
