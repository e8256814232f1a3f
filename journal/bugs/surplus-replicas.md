# A shard kept 14 replicas after a second recovery

Found by a model testing the recovery commands.

**Symptom.** `metadata rebalance` left both sets of nodes in the layout, and `metadata drain` then found no node for a 14th replica.

**Cause.** No command made a group smaller.

**Fix.** A rebalance gives a shard with an even number of replicas, or over 7, the size of the cluster group. It removes first those that
are down, then those in the most used rack and on the most used node.

**What remains.** An enlarged group of 5 or 7 stays, since the cluster group may be the one that a recovery has made smaller.

**Tests.** `RebalanceRemovesTheSurplusReplicasOfASecondRecovery`.
