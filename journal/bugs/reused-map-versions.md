# After a recovery, snapshots and clones read another image

Found by a model testing the metadata of release 0.2.0, on real processes.

## Symptom

A shard returned to a backup, and an image of the same size as a lost one was written and snapshotted.
A gateway served the lost image for the new snapshot and its clones. After a second recovery from the
lost disks, a clone of the new image read the old one. `check --deep` found nothing.

## Cause

A map's version counts its entries, so both histories gave the same number to different data. Clones
in other shards and the views of gateways identify a snapshot by its map and that number.

## Fix

When its reconciliation ends, a shard raises the version of each volume's map to generation × 2^52. A tail may
therefore have gaps in its versions, and its entries are found by binary search. Release 0.2.0 cannot read such a
tail, so this needs format version 3. The reconciliation activates that version if all running nodes support it.
The first fix also required all nodes to be up, which few recoveries meet. A model reproduced the wrong image
with one stopped worker, in `VersionsAreSkippedWhileANodeIsDown`.

Two alternatives were rejected. A new child map for each volume needs a flattening to free its space, and keeps
overwritten lost blocks referenced. Renumbering the tail cuts clones from versions that are intact.

## Test

`tests/cluster/generation_versions_test.cc`.

## Cost

A recovery finalizes an upgrade if all running nodes have this release, and the others must be upgraded before they
start. While a node runs release 0.2.0, the recovery waits and its command fails (`RecoveryWaitsUntilNoNodeRunsAnOldRelease`).
A metadata node of that release makes the plan fail.
Runs that span a recovery may need wider version columns until they are compacted.
