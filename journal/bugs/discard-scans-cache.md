# Each large discard scanned the block cache of its thread

- **Found by:** a model testing the gateway.
- **Symptom:** The cost of trimming an empty volume grew with the cached data of all other volumes.
- **Cause:** The cache and the tail are hash tables. A range was either looked up block by block, or found by a scan.
- **Fix:** Both have a `BlockSet` for each view. A discard examines at most one mask for each 64 of its blocks, and only
  masks of its own volume.
- **Test:** `BlockCacheTest`. The expected failure compared CPU times. It passed with the fix, and was removed for that reason.
- **Cost:** One more hash table update for each insertion and eviction, and up to 16 bytes of entries for each block.
