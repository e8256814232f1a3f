# A shard kept 14 replicas after a second recovery

Found by a model testing the recovery commands.

**Symptom.** `metadata rebalance` left both sets of nodes in the layout, and `metadata drain` then found no node for a 14th replica.

**Cause.** No command made a group smaller.

**Fix.** A rebalance removes the replicas above 7: first those that are down, then those in the most used rack and on the most used node.

**What remains.** Two sets of 3 stay a group of 6, since nothing records that the operator expects fewer.

**Tests.** `RebalanceRemovesTheSurplusReplicasOfASecondRecovery`.
