# A recovery accepted a foreign backup, and refused the cluster's own

Found by a model testing the metadata of release 0.2.0, on real processes.

## Symptom

- Without a quorum, `metadata restore` replaced the surviving replicas with another cluster's backup.
- It refused the right backup if one blank storage disk had joined the blank metadata nodes.
- `force-quorum --backup` refused to run once those had formed a cluster, and advised a restore, which
  rolled working shards back.

## Cause

The planner learned the cluster's UUID only from a leader, and took any cluster with a storage node for the real one.

## Fix

`management/cluster_survey.cc` asks each replica of the cluster group for its UUID. A backup is refused if another
cluster has had volumes or serves, if the storage disks name another cluster, or if replicas with volumes exist and no node
confirms the backup's UUID. Otherwise the replicas of the other cluster count as absent.

## Test

`tests/cluster/metadata_restore_test.cc`.

## Cost

One more RPC method, and a second survey if the first reveals more nodes.
