# The live limit counts garbage while a shard is down

Found by a model that read the space policy. An empty shard was down, and a volume of another shard, with 30% of the cluster's capacity, was overwritten.
A write to an unmapped block then got `ENOSPC`.

**Cause.** `monitor_live_data` sums the live bytes only once the cluster is about half full, and needs an answer of every shard. Without a sum, a gateway applies the limit
to the used bytes, which include garbage. Under load, cleaning starts only above that limit.

**Open.** The sum could use the last figure of a shard that does not answer.

**Test.** `known_issues/test_live_limit_during_shard_outage.py`.
