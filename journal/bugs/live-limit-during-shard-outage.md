# The live limit counted garbage while a shard was down

Found by a model that read the space policy. An empty shard was down, and a volume of another shard, with 30% of the cluster's capacity, was overwritten.
A write to an unmapped block then got `ENOSPC`.

**Cause.** `monitor_live_data` sums the live bytes only once the cluster is about half full, and needed an answer of every shard. Without a sum, a gateway applies the limit
to the used bytes, which include garbage. Under load, cleaning starts only above that limit.

**Fix.** `LiveDataSum` counts a silent shard with its last answer. Shards without one count with the used bytes that no other shard stores.
That bound includes their garbage, so a new leader also caps it by its predecessor's sum.

**Cost.** Each sum waits 3 s for the silent shard. A shard that is cut off only from the cluster group's leader can grow uncounted, as before.

**Test.** `test_live_limit_during_shard_outage.py`, `LiveDataSumTest`.
