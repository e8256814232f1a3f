# Restarts of storage nodes during one shard's outage fill the cluster

Found by a model that restarted all storage nodes while an empty shard was down, and then overwrote a volume of another shard. The cluster was 40% full,
and no disk had been replaced. Writes got `ENOSPC`. They did not with `accept_data_loss = "yes"`, or if only 4 of 14 nodes restarted.

**Cause.** A restarted disk is unconfirmed until it has reconciled with every shard (`Maintenance::is_reconciled`). Until then the destages and compactions
of all shards retain their sources, also those of a shard whose own comparison has found nothing missing.

**Open.** The confirmation could be kept for each shard.

**Test.** `known_issues/test_restarts_during_shard_outage.py`.
