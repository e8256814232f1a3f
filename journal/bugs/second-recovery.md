# A shard's returned disks did not undo its recovery from a backup

Found by a model testing the metadata, on real processes.

## Symptom

A shard was recovered from a backup. Its own disks returned before `resume-reclamation`, and a second `force-quorum` followed.

- A clone in another shard than its parent gave `EIO`, whichever of the two shards had been lost.
- If the first recovery had run without the shard's nodes, the second found nothing to do, and the newer data stayed unreachable.

## Cause

The suspension kept the fragments, but not the links between shards. The reconciliation erased a clone's reference to a lost parent, and
released the pin of a lost clone. A flattening or a deletion between the recoveries released a pin likewise.

The first recovery moved the shard to running nodes. The planner considered only groups that do not work.

## Fix

- A severed map keeps its parent's identifier, and each reconciliation tries to pin that version again. Versions are never reused.
- While reclamation is suspended, any unpin only marks the pin. A reconciliation that finds the clone clears the mark. The end of the
  suspension releases the marked pins.
- A recovered shard stores the log index of its source until then. If all groups work, `force-quorum` continues from replicas outside the
  layout that are beyond that index. The present members stay in the layout, so that the new generation fences them.

The index keeps a stale replica, such as that of a replaced node, from being chosen. A `force-quorum` that another group needs
leaves the returned replicas alone, because their use gives up the changes of a working shard.

## Tests

`tests/cluster/second_recovery_test.cc` and `tests/integration/test_second_recovery.py`.

## Cost

Three fields in a shard's checkpoint, and one command, in format version 3. A shard that continues from returned nodes has more
replicas than usual until a rebalance. The cluster group does not continue from nodes outside its layout.
