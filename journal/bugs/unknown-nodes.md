# Fragments on unknown nodes counted as healthy

Found by seed 5200273 of release 0.2.0's simulation. `status` tolerated 3 failures, and a read stalled without 3 nodes.

**Cause.** Three blank disks had registered while the metadata nodes ran on old disks. The cluster group then
lost those registrations, and the shard kept its references. Statistics, repair and destaging took a node that
the view lacks for one that is newer than the view, without a time limit.

**Fix.** A referenced node that the view lacks counts as down.

**Test.** `ForgottenDisksTest.FragmentsOnUnknownNodesAreReportedAndRepaired`, which failed before the fix.

**Cost.** For up to one view interval after a node joins, `status` may count its fragments as unavailable.
