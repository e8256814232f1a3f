# A restored schedule deleted snapshots before `resume-reclamation`

Found by a model testing the metadata of release 0.2.0, on real processes.

A restore brought back a deleted schedule. Its overdue run expired the kept snapshot within 3 s, before
the operator could review the schedules.

The expiry did not check whether reclamation was suspended, as the trash does. It now does, so runs only
add snapshots until `resume-reclamation`, and the next run expires the excess.

The test is `ScheduleExpiresNoSnapshotWhileReclamationIsSuspended` in `tests/cluster/metadata_restore_test.cc`.
