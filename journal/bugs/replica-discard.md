# Intact metadata nodes deleted their replicas

Found by a model testing the metadata of release 0.2.0, on real processes.

## Symptom

All volumes of a group were gone after any of these:

- One blank disk formed a new cluster, because `metadata_addresses` listed only that node.
- A shard's nodes started once with another `address`.
- `force-quorum` did not find a working shard on unlisted nodes, and started it empty elsewhere.

## Cause

A node discarded a replica whenever a cluster view omitted its address. The view could be that of another
cluster, and nothing had to have been removed. Without a leader, the recovery planner knew no layout.

## Fix

A view now only starts a check. The replica asks the voters of the layout for their reports, and is discarded
only if one of them is in its generation, holds its committed entries, shares a term or a replica identifier
with it, and has committed a configuration without its identifier, its member's address and its current address.

The planner reads the layouts and the registered nodes from each replica of the cluster group, and surveys those.

Comparing cluster UUIDs was rejected: it covers neither the changed address nor the recovery.

## Test

`tests/cluster/replica_removal_test.cc`.

## Cost

A replica that missed a recovery, and whose node is no longer in the layout, stays on its disk. It sends
each voter a small request every 2 s. If only nodes of release 0.2.0 answer and the cluster group has no
leader, `force-quorum` refuses to start a shard empty.
