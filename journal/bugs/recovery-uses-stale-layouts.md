# A recovery from a backup takes its layouts from a replica that it rejects

Open. Found by a model testing the fixes of the recovery commands.

**Symptom.** metadata-3 replaced metadata-0 before the backup. Then all metadata disks were lost, except for a copy from before the
replacement. `force-quorum --backup` took the state from the backup, but made the dead metadata-0 a member again, and gave metadata-3
no replica. No data is lost, and `metadata replace` can be repeated.

**Cause.** By reading, `ClusterSurveyor::merge_summaries()` treats the newest replica's layouts as current unless their generation precedes the
backup's. `choose_source()` also rejects an older replica of the same generation.

**Untried fix.** Keep the backup's layout if its `layout_version` is higher. The versions of two histories are not comparable, so this
needs tests with forks.

**Test.** `test_recovery_from_a_backup_uses_its_layouts` is expected to fail.
