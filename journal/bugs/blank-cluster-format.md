# A cluster on blank disks imposed its format on an unfinalized one

Found by a model testing the fixes of the metadata, on real processes.

## Symptom

During an upgrade, the metadata nodes started on blank disks. Storage nodes of release 0.2.0 exited, and upgraded ones raised
their disks to format version 3. After a restore, `status` showed version 2, but a gateway of 0.2.0 could open no volume.

## Cause

A new cluster has the newest format. Nodes took that version from its view without checking whose view it was,
and never lowered it. A registration was checked for its release before its cluster.

## Fix

A client's format version belongs to the cluster of its view. A storage node follows only the cluster of its disk.
Metadata nodes and shards follow only a cluster group that is confirmed. A foreign disk is rejected before its release is checked.

## Test

`tests/integration/test_blank_disks_during_upgrade.py`.

## Cost

One call to the cluster group for each metadata node's start, and for each node and shard when the format changes.
