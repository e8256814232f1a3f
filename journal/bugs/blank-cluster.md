# A cluster on blank disks halted the real one, and answered for it

Found by a model testing the metadata of release 0.2.0, on real processes, and by five simulation seeds.

## Symptom

- In a cluster that had grown from 3 to 7 replicas, the first three nodes returned on blank disks. All groups halted.
- With blank metadata disks and 4 blank storage disks, a volume "did not exist", and `metadata backup`
  replaced the good backup with an empty one.

## Cause

The nodes of `metadata_addresses` form a cluster whenever all of them are blank. Raft treated its entries as
equal to the real ones, and any 4 storage hosts confirmed it for good. Four seeds had 4 or 5 blank storage disks. In
seed 5202833 the first leader was replaced between the bootstrap and its first timeline, and its successor took
the bootstrap command for a sign that the group had been confirmed.

## Fix

A group is provisional until the storage nodes first confirm it, and its messages say so. Other replicas ignore
the requests of a provisional replica that is not their member. A provisional replica that gets a request from an
established one outside its configuration empties itself, and its node never forms a cluster again.

A new cluster needs 11 storage hosts, as a write does. One that has never had a volume answers nothing while over 3
storage nodes hold another cluster's data. `metadata backup` does not replace a backup of another cluster.

Every leader of a provisional group needs confirmation, and a provisional shard also needs the cluster group's answer.
The first version of the fix lacked these two rules.

Nodes that were all blank still answered as a new cluster. They have no other state, so formation now needs a request.
`cluster init` and `dev up` write a marker file, with which the first `cluster wait` or `dev up` sends it.

## Tests

`tests/cluster/blank_cluster_test.cc`, `tests/integration/test_formation.py` and `tests/integration/test_metadata_backup_identity.py`.

## Cost

A hand-configured new cluster with 4 to 10 storage hosts needs `initial_storage_host_count`.

A script that creates a cluster without `cluster wait`, or with a client configuration elsewhere, must run `cluster form`.
