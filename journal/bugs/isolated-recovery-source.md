# An isolated source of `force-quorum` overwrote the working groups

Suspected by the model that fixed abandoned generations, and reproduced by another in a simulated cluster.

## Symptom

The source node was cut off just after it had started the cluster group's generation. The missing nodes returned, and
the groups acknowledged writes. When the link returned, the source's state replaced theirs, and the writes were lost.

## Cause

The cluster group records its own generation, and a single replica then leads it for as long as its process runs.

## Fix

Until a forced quorum has a second voter, its source sends a peer nothing without a check, at most 1 s old, of that peer
and of the earlier members that answer. If one has served in a later term, the source becomes inactive and later
abandons its generation. A reconciliation does not finish before storage nodes have reached its leader
(see superseded-generation-published.md).

The first attempt also checked groups that had a leader when the generation started. A recovery replaces those on purpose,
and it never finished, because the other replicas elected a leader first.

## Test

`IsolatedSourceDoesNotOverwriteTheReplicasThatContinued` in `tests/cluster/recovery_fencing_test.cc`.

## Cost

A forced quorum adds its replicas about 1 s later, and needs a running storage node. The returning source may suspend
reclamation before it yields. For a generation with a second voter, see superseded-generation-published.md.
