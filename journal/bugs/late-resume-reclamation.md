# A delayed `resume-reclamation` ended the suspension of a later recovery

Suspected by a model that audited the recovery's messages, and reproduced by another in a simulated cluster.

## Symptom

Copies of the command's requests arrived after a second recovery. All groups resumed reclamation, which deletes
the data that better metadata disks would need.

## Cause

The request named only the expected phase, which is the same after every recovery.

## Fix

From format version 3, a group stores the position of its suspension. The command first reads each group's position, and
a request with an earlier one has no effect. A generation would not suffice, because a working shard is
suspended without starting one.

## Test

`DuplicateResumptionDoesNotEndTheSuspensionOfALaterRecovery` in `tests/cluster/recovery_fencing_test.cc`.

## Cost

One more call to each group, and one checkpoint field. Requests of release 0.2.0, and recoveries that stay at format
version 2, are not protected.
