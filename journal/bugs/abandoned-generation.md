# An interrupted recovery halted or replaced a working shard

Found by a model testing the metadata of release 0.2.0, on real processes.

## Symptom

- After a repeated `force-quorum`, the source node of the first attempt returned with the same generation
  number, and the shard halted with a conflict.
- If the missing nodes had returned instead, that node's stale state won, and acknowledged writes read as zeros.
- A second `force-quorum` on better disks reused the generation, and waited for its timeout of an hour.

## Cause

A generation was reserved nowhere, and took effect on one node before the cluster group had recorded it.
Without a leader the planner knew no storage node, so it asked no witness for the last generation.

## Fix

Every running node durably reserves the number first. A replica that starts a generation stores a description of
its previous log, and stays inactive until the layout of its group has that generation. Until then it reports
the previous log, so a later plan prefers replicas that have continued. It abandons the generation once the earlier
one has committed its vacancy and served again. The cluster group's own generation is active only until its process
ends, unless it has gained a voter or served. Conversely, a replica cannot lead once its layout has a later
generation. The planner takes the storage nodes from the replicas, and the command fails at once if a witness
contradicts it.

Unique numbers alone were rejected, because the abandoned generation would still win.

## Test

`tests/cluster/interrupted_recovery_test.cc`.

## Cost

Three fields in the Raft hard state, which release 0.2.0 ignores. A recovered shard elects its leader up to 1 s later.
A recovery that a restart interrupts early no longer continues by itself: `status` says to repeat it.

For a source node that is cut off but keeps running, see isolated-recovery-source.md.
